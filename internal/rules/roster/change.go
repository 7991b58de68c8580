package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// MaxChainBytes bounds what one nation can make every process keep and pass on. It is about 900 changes.
const MaxChainBytes = 512 << 10

// signaturesBytes is the most that a change's signatures add to it.
const signaturesBytes = 420

// An InvalidError says what is wrong with a change.
type InvalidError struct{ Field, Why string }

func (e *InvalidError) Error() string { return e.Field + ": " + e.Why }

func invalid(field, format string, args ...any) error {
	return &InvalidError{field, fmt.Sprintf(format, args...)}
}

// A draft is one nation's chain while changes are added to it.
type draft struct {
	nation   int
	chain    []link
	founding *charter.Charter
	edition  *charter.Charter // has this nation's changes only, so that no other nation's can spoil one
}

func (s *Set) draft(nation int, chain []link) *draft {
	return &draft{nation, slices.Clip(chain), s.founding, s.editionAfter(chain)}
}

// add checks a change and its signatures, and appends it.
func (d *draft) add(change *msg.RosterChange, signed *msg.SignedRosterChange) error {
	head, err := d.open(change, signed.Change)
	if err != nil {
		return err
	}
	replicas, signers := d.edition.Nations[d.nation].Replicas, 0
	for i, signature := range signed.ByReplicas {
		if i >= len(replicas) || len(signature) > 0 && !d.verifies(replicas[i].Key, signed.Change.Body, signature) {
			return msg.ErrForged
		}
		signers += min(len(signature), 1)
	}
	if 2*signers <= len(replicas) && !change.Reclaims {
		return errors.New("a change of a roster lacks the signatures of most replicas")
	}
	apply(d.edition, change)
	d.chain = append(d.chain, link{head, change, &msg.SignedRosterChange{Change: signed.Change.Bare(), ByReplicas: signed.ByReplicas}})
	return nil
}

func (d *draft) verifies(key ed25519.PublicKey, body, signature []byte) bool {
	return msg.Accord(d.edition.Fingerprint()).Verifies(key, new(msg.RosterChange), &msg.Signed{Body: body, Signature: signature})
}

// open is check for a change that the charter key has signed.
func (d *draft) open(change *msg.RosterChange, signed *msg.Signed) (*msg.RosterHead, error) {
	head, err := d.check(change)
	if err == nil && !(msg.Canonical(signed.GetBody(), change) && d.verifies(head.Key, signed.GetBody(), signed.GetSignature())) {
		err = msg.ErrForged
	}
	return head, err
}

// check returns the head that a change would make, if it may come next.
func (d *draft) check(change *msg.RosterChange) (*msg.RosterHead, error) {
	last, digest, size := headOf(d.chain), msg.DigestOf(change), change.SizeVT()
	for _, link := range d.chain {
		size += link.change.SizeVT() + signaturesBytes
	}
	switch {
	case int(change.Nation) != d.nation || change.Version != last.Version+1 || !bytes.Equal(change.Previous, last.Digest):
		return nil, ErrOutranked
	case change.Reclaims && change.GetGrant() == nil:
		return nil, invalid("grant", "only a new charter key reclaims a roster")
	case size > MaxChainBytes:
		return nil, invalid("roster", "it has had %d changes, and has no room for more", last.Version)
	}
	head := &msg.RosterHead{Version: change.Version, Digest: digest[:], Key: last.Key, Mandate: last.Mandate, Reclaimed: last.Reclaimed}
	switch does := change.Does.(type) {
	case *msg.RosterChange_Replica:
		return head, d.checkReplica(does.Replica)
	case *msg.RosterChange_Station:
		return head, d.checkStation(does.Station)
	case *msg.RosterChange_RemoveStation:
		return head, d.checkOwn(does.RemoveStation)
	case *msg.RosterChange_Grant:
		grant, err := escrow.OpenVoiceGrant(d.edition, does.Grant)
		if err != nil {
			return nil, err
		}
		if int(grant.Nation) != d.nation || !isLater(grant, last) {
			return nil, invalid("grant", "it doesn't give the nation a later key than that of version %d", last.Version)
		}
		head.Key, head.Mandate, head.Reclaimed = grant.Key, grant.Mandate, change.Reclaims
		return head, nil
	}
	return nil, invalid("roster", "the change does nothing that this program knows")
}

func isLater(grant *msg.Motion, than *msg.RosterHead) bool {
	return grant.Mandate > than.Mandate && !bytes.Equal(grant.Key, than.Key)
}

func (d *draft) checkReplica(l *msg.Listing) error {
	if count := len(d.edition.Nations[d.nation].Replicas); l.Number < 0 || int(l.Number) >= count || l.Site != nil {
		return invalid("replica", "give 0 to %d", count-1)
	}
	return d.checkListing(l)
}

func (d *draft) checkOwn(number int32) error {
	if s := d.edition.Station(int(number)); s.Nation != d.nation || s.OutOfService {
		return invalid("station", "%s has no station %d in service", d.edition.Nations[d.nation].Name, number)
	}
	return nil
}

func (d *draft) checkStation(l *msg.Listing) error {
	named := func(s charter.Station) bool { return s.Name != "" && strings.EqualFold(s.Name, l.Site.Name) }
	switch next := nextStation(d.edition, d.nation); {
	case l.Api != "":
		return invalid("api", "a station has none")
	case l.Site == nil:
		return cmp.Or(d.checkOwn(l.Number), d.checkListing(l))
	case len(l.Key) == 0:
		return invalid("key", "a new station needs one; make it with `boreal keys new`")
	case l.Address == "":
		return invalid("address", "a new station needs one")
	case l.Site.Antennas == 0:
		return invalid("antennas", "a station needs one; add one that has none as a keeper")
	case d.edition.Station(next).Nation != d.nation:
		return invalid("station", "a nation can add only %d in the life of an Accord", charter.AddedStations)
	case int(l.Number) != next:
		return invalid("station", "the nation's next has the number %d", next)
	case slices.ContainsFunc(d.edition.Stations, named):
		return invalid("name", "there is or was a station called %.64q; choose another name", l.Site.Name)
	}
	if err := d.checkListing(l); err != nil {
		return err
	}
	if err := d.edition.CheckStation(restationed(d.edition.Station(int(l.Number)), l)); err != nil {
		return invalid("station", "%v", err)
	}
	return nil
}

// nextStation returns the number for a station that a nation adds. It is another nation's once the nation has used all its own.
func nextStation(c *charter.Charter, nation int) int {
	number := c.FirstAddedStation(nation)
	for c.Station(number).Nation == nation && c.Station(number).Name != "" {
		number++
	}
	return number
}

func (d *draft) checkListing(l *msg.Listing) error {
	switch {
	case len(l.Key)+len(l.Address)+len(l.Api) == 0:
		return invalid("key", "give a key or an address")
	case len(l.Key) != 0 && len(l.Key) != ed25519.PublicKeySize:
		return invalid("key", "give the %d bytes of an Ed25519 public key, as `boreal keys show` prints it", ed25519.PublicKeySize)
	case len(l.Key) != 0 && hasListed(d.founding, l.Key, d.chain): // so a key that was replaced never comes back
		return invalid("key", "it is or was in use; make another with `boreal keys new`")
	}
	return cmp.Or(checkAddress("address", l.Address), checkAddress("api", l.Api))
}

// hasListed reports whether a founding charter, or any of some chains, has ever listed a key.
func hasListed(c *charter.Charter, key []byte, chains ...[]link) bool {
	is := func(other []byte) bool { return len(key) > 0 && bytes.Equal(key, other) }
	return slices.ContainsFunc(slices.Concat(chains...), func(l link) bool {
		return is(l.head.Key) || is(l.change.GetReplica().GetKey()) || is(l.change.GetStation().GetKey())
	}) || slices.ContainsFunc(c.Nations, func(n charter.Nation) bool {
		return slices.ContainsFunc(n.Replicas, func(r charter.Replica) bool { return is(r.Key) })
	}) || slices.ContainsFunc(c.Stations, func(s charter.Station) bool { return is(s.Key) }) ||
		slices.ContainsFunc(c.Satellites, func(s charter.Satellite) bool { return is(s.Key) })
}

// checkAddress is strict, since other nations dial the address, and pass it to their proxies.
func checkAddress(field, address string) error {
	const ofNames, ofIPv6 = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_", "0123456789abcdefABCDEF:."
	if address == "" {
		return nil
	}
	colon := strings.LastIndexByte(address, ':')
	host, allowed := address[:max(colon, 0)], ofNames
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host, allowed = host[1:len(host)-1], ofIPv6
	}
	if port, err := strconv.ParseUint(address[colon+1:], 10, 16); err != nil || port == 0 || host == "" || len(address) > 260 || strings.Trim(host, allowed) != "" {
		return invalid(field, "give host:port, not %.80q", address)
	}
	return nil
}

// apply makes a checked change to an edition.
func apply(edition *charter.Charter, change *msg.RosterChange) {
	switch does := change.Does.(type) {
	case *msg.RosterChange_Replica:
		replica := &edition.Nations[change.Nation].Replicas[does.Replica.Number]
		*replica = relisted(*replica, does.Replica)
	case *msg.RosterChange_Station:
		number := int(does.Station.Number)
		edition.SetStation(number, restationed(edition.Station(number), does.Station))
	case *msg.RosterChange_RemoveStation:
		edition.Stations[does.RemoveStation].OutOfService = true
	}
}

func relisted(r charter.Replica, l *msg.Listing) charter.Replica {
	return charter.Replica{Address: cmp.Or(l.Address, r.Address), API: cmp.Or(l.Api, r.API), Key: keyOr(l.Key, r.Key)}
}

func restationed(s charter.Station, l *msg.Listing) charter.Station {
	if l.Site != nil {
		s = stationAt(l.Site, s.Nation)
	}
	s.Address, s.Key = cmp.Or(l.Address, s.Address), keyOr(l.Key, s.Key)
	return s
}

// KeeperSite lists a station that has no antenna. A process of wire 13 would refuse that number, and every later change of the roster
// with it. So the listing gives one antenna that no station could have: at sea where the equator meets the prime meridian, and nearly blind.
func KeeperSite(name string) *msg.StationSite {
	return &msg.StationSite{Name: name, MaskDeg: 60, Antennas: 1}
}

func stationAt(site *msg.StationSite, nation int) charter.Station {
	if bytes.Equal(msg.Encode(site), msg.Encode(KeeperSite(site.Name))) {
		return charter.Station{Nation: nation, Name: site.Name}
	}
	return charter.Station{Nation: nation, Name: site.Name, LonDeg: site.LonDeg, LatDeg: site.LatDeg, MaskDeg: site.MaskDeg, Antennas: int(site.Antennas)}
}

func keyOr(key, old []byte) []byte {
	if len(key) == 0 {
		return old
	}
	return key
}
