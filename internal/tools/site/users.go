package site

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/crypto/bcrypt"

	"korvane.example/korvane/internal/base/textfile"
	"korvane.example/korvane/internal/storage/disk"
)

const (
	hashCost = 12
	// A password has so many bytes. The most is all that bcrypt takes.
	minPassword, maxPassword = 12, 72
)

var userName = regexp.MustCompile(`^[\w.@-]{1,64}$`)

// Users has the bcrypt hash of each user's password.
type Users map[string][]byte

// ReadUsers reads a line of NAME:HASH for each, as [SetUser] and htpasswd -B write them.
// It refuses a file that others own or can write, since they could then let themselves in.
func ReadUsers(path string) (Users, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if !onlyWritableBy(os.Geteuid(), info) {
		return nil, fmt.Errorf("others can write the console's users: check them, make the file your own, and run chmod 600 %s", path)
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	users := Users{}
	for i, line := range strings.Split(string(textfile.Decode(text)), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		name, hash, _ := strings.Cut(line, ":")
		if _, err := bcrypt.Cost([]byte(hash)); err != nil || !userName.MatchString(name) {
			return nil, fmt.Errorf("%s: line %d is not a name, a colon and a bcrypt hash", path, i+1)
		}
		if users[name] != nil {
			return nil, fmt.Errorf("%s: line %d gives %s a second password: delete one", path, i+1, name)
		}
		users[name] = []byte(hash)
	}
	return users, nil
}

// onlyWritableBy reports whether nobody but this user and root can change a file.
func onlyWritableBy(user int, info fs.FileInfo) bool {
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	return info.Mode().Perm()&0o022 == 0 && (owner == user || owner == 0)
}

// CheckName says why no user can have a name.
func CheckName(name string) error {
	if !userName.MatchString(name) {
		return errors.New("a name has up to 64 letters, digits, and any of _ . @ -")
	}
	return nil
}

// A Directory says who may log in now.
type Directory interface{ Current() Users }

// Current makes some users a [Directory] that never changes.
func (u Users) Current() Users { return u }

// A UsersFile is the path of a [Directory] that [ReadUsers] reads each time.
type UsersFile string

// Current returns nobody while the file is unsafe or cannot be read.
func (path UsersFile) Current() Users {
	users, _ := ReadUsers(string(path))
	return users
}

// Set adds a user, or changes one's password.
func (u Users) Set(name, password string) (err error) {
	if err := CheckName(name); err != nil {
		return err
	}
	if len(password) < minPassword || len(password) > maxPassword {
		return fmt.Errorf("a password has from %d to %d bytes", minPassword, maxPassword)
	}
	u[name], err = bcrypt.GenerateFromPassword([]byte(password), hashCost)
	return err
}

// SetUser does the same in a file, which need not exist.
func SetUser(path, name, password string) error {
	users, err := ReadUsers(path)
	if errors.Is(err, fs.ErrNotExist) {
		users = Users{}
	} else if err != nil {
		return err
	}
	if err := users.Set(name, password); err != nil {
		return err
	}
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(users)) {
		text = fmt.Appendf(text, "%s:%s\n", name, users[name])
	}
	return disk.WriteOutput(path, text)
}

// Check reports whether a password is a user's. It takes as long for a name that does not exist, by trying the password on another's hash.
func (u Users) Check(name, password string) bool {
	hash, known := u[name]
	for _, other := range u {
		if !known {
			hash = other
		}
	}
	return bcrypt.CompareHashAndPassword(hash, []byte(password)) == nil && known
}
