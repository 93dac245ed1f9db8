package protocol

import (
	"fmt"
	"slices"

	"korvane.example/korvane/internal/base/wire"
	"korvane.example/korvane/protocol/edsig"
)

// A Venue is one more than a trading venue's position in the list of venues. Zero stands for none.
type Venue uint32

// MaxVenues is how many venues a network can ever have.
const MaxVenues = 64

// VenueInfo describes a trading venue, such as an exchange. A venue holds no assets. It sends trades
// that are already agreed, for the members who have given it a [Mandate].
type VenueInfo struct {
	// Name is no member's name, so that an auth token means one or the other.
	Name string `json:"name"`
	Key  Key    `json:"key"`
	// Limit is the most new obligations that it can save in one cycle. Each shard takes an equal part of them.
	Limit int64 `json:"limit"`
}

func (v VenueInfo) append(b []byte) []byte {
	return wire.AppendUint(append(wire.AppendBytes(b, v.Name), v.Key[:]...), uint64(v.Limit))
}

// A venueStanding is what a configuration version knows of a venue beside its VenueInfo.
type venueStanding struct {
	key        *edsig.PublicKey
	formerKeys []formerKey // oldest first
	suspended  bool
}

// Venue looks up a venue by name.
func (n *Network) Venue(name string) (Venue, bool) {
	v, ok := n.venues.entries[name]
	return v, ok
}

// VenueName returns a listed venue's name, or nothing for zero.
func (n *Network) VenueName(v Venue) string {
	if v == 0 {
		return ""
	}
	return n.Venues[v-1].Name
}

func (n *Network) isVenue(name string) bool {
	_, ok := n.Venue(name)
	return ok
}

// VenueSuspended reports whether a listed venue is suspended.
func (n *Network) VenueSuspended(v Venue) bool { return n.venueStandings[v-1].suspended }

// VenueKeyReplaced reports whether the key that a venue had in an earlier configuration version is its key no longer.
func (n *Network) VenueKeyReplaced(v Venue, configVersion uint32) bool {
	former := n.venueStandings[v-1].formerKeys
	return len(former) > 0 && former[len(former)-1].until >= configVersion
}

// SameVenueKey reports whether a venue had one key in two configuration versions.
func (n *Network) SameVenueKey(v Venue, one, other uint32) bool {
	return n.venueKey(v, one).Bytes() == n.venueKey(v, other).Bytes()
}

// venueKey returns the key that a venue had in a configuration version.
func (n *Network) venueKey(v Venue, configVersion uint32) *edsig.PublicKey {
	standing := &n.venueStandings[v-1]
	for _, former := range standing.formerKeys {
		if former.until >= configVersion {
			return former.key
		}
	}
	return standing.key
}

// indexVenues checks and indexes the venues of the genesis, once its other names and keys have been.
func (n *Network) indexVenues() error {
	listed := n.Venues
	n.Venues = nil
	for _, v := range listed {
		admit := AdmitVenue{Venue: v.Name, Key: v.Key, Limit: v.Limit}
		err := admit.check()
		if err == nil {
			err = admit.apply(n)
		}
		if err != nil {
			return fmt.Errorf("venues: %w", err)
		}
	}
	return nil
}

// editVenue returns a venue's entries in a new configuration version, which then shares them with no other.
func (n *Network) editVenue(name string) (*VenueInfo, *venueStanding, error) {
	v, ok := n.Venue(name)
	if !ok {
		return nil, nil, fmt.Errorf("%+q is no venue", name)
	}
	n.Venues = slices.Clone(n.Venues)
	n.venueStandings = slices.Clone(n.venueStandings)
	return &n.Venues[v-1], &n.venueStandings[v-1], nil
}

func checkVenueLimit(name string, limit int64) error {
	if limit < 1 || limit > MaxObligationLimit {
		return fmt.Errorf("a venue's limit of obligations must be between 1 and %d", MaxObligationLimit)
	}
	return checkName(name)
}

// AdmitVenue adds a venue, under a name that no member or venue has ever had.
type AdmitVenue struct {
	Venue string
	Key   Key
	Limit int64 // as in [VenueInfo]
}

// Append implements Change.
func (c AdmitVenue) Append(b []byte) []byte {
	return VenueInfo{Name: c.Venue, Key: c.Key, Limit: c.Limit}.append(append(b, tagAdmitVenue))
}

func readAdmitVenue(r *wire.Reader) AdmitVenue {
	return AdmitVenue{
		Venue: r.Text(),
		Key:   r.Hash(),
		Limit: int64(r.Uint32()),
	}
}

// String implements Change.
func (c AdmitVenue) String() string {
	return fmt.Sprintf("Admit %+q as a venue, with the key %x. It may save %d obligations in each cycle, for members who give it a mandate.", c.Venue, c.Key, c.Limit)
}

func (c AdmitVenue) check() error { return checkVenueLimit(c.Venue, c.Limit) }

func (c AdmitVenue) apply(n *Network) error {
	if n.isMember(c.Venue) || n.isVenue(c.Venue) {
		return fmt.Errorf("%+q is a member or a venue already", c.Venue)
	}
	if len(n.Venues) == MaxVenues {
		return fmt.Errorf("a network has at most %d venues", MaxVenues)
	}
	key, err := n.takeKey(c.Key)
	n.Venues = append(slices.Clip(n.Venues), VenueInfo{Name: c.Venue, Key: c.Key, Limit: c.Limit})
	n.venueStandings = append(slices.Clip(n.venueStandings), venueStanding{key: key})
	n.venues.set(n.ConfigVersion, c.Venue, Venue(len(n.Venues)))
	return err
}

// SuspendVenue refuses a venue's new trades, and rejects all of its obligations that have no outcome yet.
type SuspendVenue struct{ Venue string }

// Append implements Change.
func (c SuspendVenue) Append(b []byte) []byte { return appendNamed(b, tagSuspendVenue, c.Venue) }

func readSuspendVenue(r *wire.Reader) SuspendVenue { return SuspendVenue{Venue: r.Text()} }

// String implements Change.
func (c SuspendVenue) String() string {
	return fmt.Sprintf("Suspend the venue %+q: refuse its new trades, and reject all of its unsettled obligations.", c.Venue)
}

func (c SuspendVenue) check() error { return checkName(c.Venue) }

func (c SuspendVenue) apply(n *Network) error {
	_, standing, err := n.editVenue(c.Venue)
	if err != nil {
		return err
	}
	if standing.suspended {
		return fmt.Errorf("%+q is suspended already", c.Venue)
	}
	standing.suspended = true
	return nil
}

// ReinstateVenue ends a venue's suspension. What the suspension rejected stays rejected.
type ReinstateVenue struct{ Venue string }

// Append implements Change.
func (c ReinstateVenue) Append(b []byte) []byte { return appendNamed(b, tagReinstateVenue, c.Venue) }

func readReinstateVenue(r *wire.Reader) ReinstateVenue { return ReinstateVenue{Venue: r.Text()} }

// String implements Change.
func (c ReinstateVenue) String() string {
	return fmt.Sprintf("Reinstate the suspended venue %+q.", c.Venue)
}

func (c ReinstateVenue) check() error { return checkName(c.Venue) }

func (c ReinstateVenue) apply(n *Network) error {
	_, standing, err := n.editVenue(c.Venue)
	if err != nil {
		return err
	}
	if !standing.suspended {
		return fmt.Errorf("%+q is not suspended", c.Venue)
	}
	standing.suspended = false
	return nil
}

// ReplaceVenueKey gives a venue a new key. The old one then saves nothing new. Its members' mandates stand.
type ReplaceVenueKey struct {
	Venue string
	Key   Key
}

// Append implements Change.
func (c ReplaceVenueKey) Append(b []byte) []byte {
	return append(appendNamed(b, tagReplaceVenueKey, c.Venue), c.Key[:]...)
}

func readReplaceVenueKey(r *wire.Reader) ReplaceVenueKey {
	return ReplaceVenueKey{
		Venue: r.Text(),
		Key:   r.Hash(),
	}
}

// String implements Change.
func (c ReplaceVenueKey) String() string {
	return fmt.Sprintf("Replace the key of the venue %+q by %x, whose holder can then trade for members within their mandates.", c.Venue, c.Key)
}

func (c ReplaceVenueKey) check() error { return checkName(c.Venue) }

func (c ReplaceVenueKey) apply(n *Network) error {
	info, standing, err := n.editVenue(c.Venue)
	if err != nil {
		return err
	}
	standing.formerKeys = append(slices.Clip(standing.formerKeys), formerKey{key: standing.key, until: n.ConfigVersion - 1})
	info.Key = c.Key
	standing.key, err = n.takeKey(c.Key)
	return err
}

// SetVenueLimit changes how many new obligations a venue can save in one cycle.
type SetVenueLimit struct {
	Venue string
	Limit int64
}

// Append implements Change.
func (c SetVenueLimit) Append(b []byte) []byte {
	return wire.AppendUint(appendNamed(b, tagSetVenueLimit, c.Venue), uint64(c.Limit))
}

func readSetVenueLimit(r *wire.Reader) SetVenueLimit {
	return SetVenueLimit{
		Venue: r.Text(),
		Limit: int64(r.Uint32()),
	}
}

// String implements Change.
func (c SetVenueLimit) String() string {
	return fmt.Sprintf("Let the venue %+q save at most %d new obligations in each cycle.", c.Venue, c.Limit)
}

func (c SetVenueLimit) check() error { return checkVenueLimit(c.Venue, c.Limit) }

func (c SetVenueLimit) apply(n *Network) error {
	info, _, err := n.editVenue(c.Venue)
	if err == nil {
		info.Limit = c.Limit
	}
	return err
}
