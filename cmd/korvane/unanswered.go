package main

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"korvane.example/korvane/internal/storage/disk"
	"korvane.example/korvane/protocol"
)

// A command that makes up a value notes it on disk before it sends anything, and removes the note once it has printed
// a final result. Meanwhile the same command finds the note, and is the same order. Each note is a folder that its
// command keeps locked, so commands that run at the same time never share one. The run that wrote it also keeps a folder in it
// locked. Beside that run the same line is another order. Beside a repeat it may be either, and so sends nothing.
// Payments need no notes: see payments.go.

var (
	// madeUpFlags are those whose values a command may make up.
	madeUpFlags = []string{"id", "trade-date", "number", "replaces"}
	// incidentalFlags may differ between an order and its repeat.
	incidentalFlags = append([]string{"genesis", "key", "timeout", "json", "csv", "take-back"}, fileFlagNames...)
)

const (
	notesFolder = "unanswered"
	noteFile    = "order.json"
	firstRun    = "first-run"
	// freshFor is how long after its last try the same line is surely a repeat.
	freshFor = 15 * time.Minute
)

// An order is what one command asks for, with the values that make a repeat of it the same request.
type order struct {
	Command string    `json:"command"`
	Since   time.Time `json:"since"`
	// Given and MadeUp have the values of madeUpFlags.
	Given  map[string]string `json:"given,omitempty"`
	MadeUp map[string]string `json:"made_up"`
	// Held has the fingerprints of a hold's trades, or that of a revocation's venue.
	Held  []uint64    `json:"held,omitempty"`
	Where whereabouts `json:"where"`

	// line is a hash of all else that the command says. It begins the names of its notes.
	line string
	// places are the folders in which notes are looked for. A new one goes in the first that takes it.
	places []string
	// note is the folder of its note, once it has one, and recalled says that an earlier run wrote that.
	note           string
	lock, firstRun io.Closer
	recalled       bool
	// stale says that no run has tried the order for so long that its user may have learnt the result in another way.
	stale bool
	// beingRepeated is the same order if a running command has recalled it.
	beingRepeated *order
	// unseen says why some notes could not be looked at.
	unseen error
}

func (c *caller) orderOfFlags() *order {
	o := &order{Command: c.cmd.CommandPath(), Given: map[string]string{}, MadeUp: map[string]string{}, places: placesOfNotes(c.genesis)}
	c.cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch value := flag.Value.String(); {
		case !flag.Changed || slices.Contains(incidentalFlags, flag.Name):
		case slices.Contains(madeUpFlags, flag.Name):
			o.Given[flag.Name] = value
		case value != flag.DefValue:
			o.Command += fmt.Sprintf(" --%s=%q", flag.Name, value)
		}
	})
	return o
}

// mayRepeat is for a command that has failed before recall. It reports whether one with the same flags is unanswered.
func (c *caller) mayRepeat() bool {
	o := c.orderOfFlags()
	notes, _, _ := o.allNotes()
	return slices.ContainsFunc(notes, func(note string) bool {
		earlier, err := readNote(note)
		return err == nil && earlier.Command == o.Command && o.repeats(earlier)
	})
}

// orderOfLine returns the command's order, with the line by which its notes are found. The subject is what it says apart from its flags.
func (c *caller) orderOfLine(subject any) (*order, error) {
	o := c.orderOfFlags()
	o.Where = c.whereabouts()
	hash := sha256.New()
	err := json.NewEncoder(hash).Encode([]any{c.network.ID, o.Command, subject})
	o.line = fmt.Sprintf("%.16x-", hash.Sum(nil))
	return o, err
}

// recall must come before any value is made up. If the same order is unanswered, it gives the command that order's values as flags.
func (c *caller) recall(subject any) error {
	o, err := c.orderOfLine(subject)
	if err != nil {
		return err
	}
	c.order = o
	if err := o.claimNote(); err != nil {
		return fmt.Errorf("an earlier run of this command may be unanswered, and its note cannot be read: %w", err)
	}
	if !o.recalled {
		return o.checkNotBeingRepeated()
	}
	c.sent = true
	if err := c.settleDate(protocol.DateOf(time.Now())); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(o.MadeUp)) {
		if err := c.cmd.Flags().Set(name, o.MadeUp[name]); err != nil {
			return fmt.Errorf("%s: %w", o.note, err)
		}
	}
	c.warn("this command has had no final result since %s, so this is that order again, with%s, and no second one", o.Since.Format(time.RFC3339), o.madeUpFlags())
	return nil
}

// settleDate fails if an old note would give a command another trade date than a new order would have.
func (c *caller) settleDate(today protocol.Date) error {
	_, named := c.order.Given["trade-date"]
	noted := c.order.MadeUp["trade-date"]
	if named || !c.order.stale || noted == "" || noted == fmt.Sprint(today) {
		return nil
	}
	return exitError{code: exitSayWhich, error: fmt.Errorf("nothing was sent: the same command has had no final result since %s.\n"+
		"If you mean that one, add --trade-date %s. For a new one, add --trade-date %d", c.order.Since.Format(time.RFC3339), noted, today)}
}

func (o *order) madeUpFlags() (flags string) {
	for _, name := range slices.Sorted(maps.Keys(o.MadeUp)) {
		flags += fmt.Sprintf(" --%s %s", name, o.MadeUp[name])
	}
	return flags
}

// checkNotBeingRepeated fails if a new order would differ from one that another command is repeating.
func (o *order) checkNotBeingRepeated() error {
	earlier := o.beingRepeated
	if earlier == nil || maps.Equal(earlier.MadeUp, map[string]string{"trade-date": fmt.Sprint(protocol.DateOf(time.Now()))}) {
		return nil
	}
	return exitError{code: exitSayWhich, error: fmt.Errorf("nothing was sent: the same command has had no final result since %s, and is being repeated just now.\n"+
		"If you mean that order, add%s. For a new one, wait until that has its result, or give values of your own", earlier.Since.Format(time.RFC3339), earlier.madeUpFlags())}
}

// claimNote takes over the oldest note of this order that no running command has, if there is one.
func (o *order) claimNote() error {
	notes, unseen, err := o.allNotes()
	if err != nil {
		return err
	}
	o.unseen = unseen
	for _, note := range notes {
		if o.recalled || !strings.HasPrefix(filepath.Base(note), o.line) {
			continue
		}
		if err := o.claim(note); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, disk.ErrLocked) {
			return err
		}
	}
	return nil
}

func readNote(note string) (*order, error) {
	path := filepath.Join(note, noteFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	o := new(order)
	if err := json.Unmarshal(text, o); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return o, nil
}

// claim reads before it locks, lest another command pass over its own note while this one only looks at it.
func (o *order) claim(note string) error {
	earlier, err := readNote(note)
	if err != nil || !o.repeats(earlier) {
		return err
	}
	if o.Where.mayDifferFrom(earlier.Where) && !slices.Contains(o.places, filepath.Dir(note)) {
		return nil // Only a link has led here, and a drill must not end the real network's order.
	}
	lock, err := disk.Lock(note)
	if errors.Is(err, disk.ErrLocked) && len(o.Given) == len(earlier.Given)+len(earlier.MadeUp) {
		lock = io.NopCloser(nil) // This command names that very order, so its result ends the note, though the first still runs.
	} else if err != nil {
		if errors.Is(err, disk.ErrLocked) && firstRunIsOver(note) {
			o.beingRepeated = earlier
		}
		return err
	}
	tried, err := os.Stat(note)
	if err != nil { // It has just had its result.
		return errors.Join(err, lock.Close())
	}
	o.stale = time.Since(tried.ModTime()).Abs() > freshFor || isSpare(note)
	o.Since = earlier.Since
	maps.Copy(o.MadeUp, earlier.MadeUp)
	o.note = note
	o.lock = lock
	o.recalled = true
	return nil
}

// firstRunIsOver takes a shared lock, so that those who look do not take each other for that run.
func firstRunIsOver(note string) bool {
	dir, err := os.Open(filepath.Join(note, firstRun))
	if err != nil {
		return false // The order has just had its result.
	}
	defer dir.Close()
	if unix.Flock(int(dir.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil {
		return false
	}
	_, err = os.Stat(filepath.Join(note, noteFile)) // A run that has its result removes the note before it lets go.
	return err == nil
}

// lockAsFirstRun returns the lock that only the writer of a note has.
func lockAsFirstRun(note string) (io.Closer, error) {
	dir := filepath.Join(note, firstRun)
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	if err := os.Chmod(dir, 0o755); err != nil { // The note's folder decides who may look.
		return nil, err
	}
	return disk.Lock(dir)
}

// repeats reports whether an order gives the flags of an earlier one, and at most adds what that one made up.
func (o *order) repeats(earlier *order) bool {
	own := maps.Clone(o.Given)
	maps.DeleteFunc(own, func(name, value string) bool { return earlier.MadeUp[name] == value })
	return maps.Equal(own, earlier.Given)
}

// save writes the order's note, if it needs one and has none.
func (o *order) save() error {
	if o == nil || o.note != "" || len(o.MadeUp) == 0 {
		return nil
	}
	o.Since = time.Now().UTC()
	var failures []error
	for _, place := range o.places {
		err := o.saveIn(place)
		if err == nil {
			o.link()
			return nil
		}
		failures = append(failures, err, o.end(true))
	}
	return fmt.Errorf("nothing was sent, since what a safe repeat needs could not be saved: give --%s yourself, or let this be written:\n%w",
		strings.Join(slices.Sorted(maps.Keys(o.MadeUp)), " and --"), errors.Join(failures...))
}

const draftPrefix = "draft-"

// removeOldDrafts clears up after commands that were killed before they had a note, and so had sent nothing. A failure does no harm.
func removeOldDrafts(place string) {
	entries, _ := os.ReadDir(place)
	for _, e := range entries {
		if info, err := e.Info(); err == nil && strings.HasPrefix(e.Name(), draftPrefix) && time.Since(info.ModTime()) > 24*time.Hour {
			_ = os.RemoveAll(filepath.Join(place, e.Name()))
		}
	}
}

// saveIn gives the note its name only once it is whole and locked.
func (o *order) saveIn(place string) error {
	if err := disk.MkdirAll(place); err != nil {
		return err
	}
	removeOldDrafts(place)
	draft, err := os.MkdirTemp(place, draftPrefix)
	if err != nil {
		return err
	}
	o.lock, err = disk.Lock(draft)
	if err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	o.note = draft
	o.firstRun, err = lockAsFirstRun(draft)
	if err != nil {
		return err
	}
	if err := o.write(draft); err != nil {
		return err
	}
	if err := shareWithGroup(place, draft); err != nil {
		return err
	}
	named := filepath.Join(place, fmt.Sprint(o.line, o.Since.UnixNano(), "-", rand.Text()))
	if err := os.Rename(draft, named); err != nil {
		return err
	}
	o.note = named
	return disk.SyncDir(place)
}

func (o *order) write(note string) error {
	noted := *o
	noted.Given = maps.Clone(o.Given)
	maps.DeleteFunc(noted.Given, func(name, value string) bool { return o.MadeUp[name] == value }) // A repeat has given it.
	text, _ := json.Marshal(noted)                                                                 // Texts, numbers and a time cannot fail.
	path := filepath.Join(note, noteFile)
	if err := disk.WriteFile(path, text); err != nil {
		return err
	}
	return os.Chmod(path, 0o644) // The note's folder decides who may read it.
}

// shareWithGroup lets a group take over a note if it may write the folder in which the notes' place is, as at a desk with several logins.
func shareWithGroup(place, note string) error {
	const groupWrites = 0o020
	around, err := os.Stat(filepath.Dir(place))
	if err != nil || around.Mode()&groupWrites == 0 || around.Mode()&fs.ModeSticky != 0 {
		return err
	}
	group := int(around.Sys().(*syscall.Stat_t).Gid)
	share := func(path string, mode fs.FileMode) error {
		_ = os.Chown(path, -1, group) // The folder's owner need not be in its group.
		return os.Chmod(path, mode)
	}
	_ = share(place, 0o770) // It may be another login's, who has then shared it.
	return share(note, 0o770)
}

func (o *order) remove() error {
	o.unlink()
	return errors.Join(os.RemoveAll(o.note), disk.SyncDir(filepath.Dir(o.note)))
}

// end lets go of the order's note, and removes it if the order is over.
func (o *order) end(over bool) (err error) {
	if o == nil || o.note == "" {
		return nil
	}
	switch {
	case over:
		err = o.remove()
	case !o.stale:
		_ = unix.Utimes(o.note, nil) // If this fails, the note only goes stale sooner.
	}
	o.note = ""
	err = errors.Join(err, o.lock.Close())
	if o.firstRun != nil { // This comes last, lest a first run that is ending pass for a repeat.
		err = errors.Join(err, o.firstRun.Close())
		o.firstRun = nil
	}
	return err
}
