package chartersync

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// An accord is three nations with a station each, and all that they have signed.
type accord struct {
	*testing.T
	c       *charter.Charter
	keys    *charter.Keyring
	rosters []*msg.Signed
}

func newAccord(t *testing.T) *accord {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 1})
	if err == nil {
		err = keys.SignAll(c)
	}
	if err != nil {
		t.Fatal(err)
	}
	return &accord{T: t, c: c, keys: keys}
}

func newKey() ed25519.PublicKey {
	public, _ := charter.NewKey()
	return public
}

func station(name string) charter.Station {
	return charter.Station{Name: name, LatDeg: 70, MaskDeg: 5, Antennas: 2, Address: "127.0.0.1:1", Key: newKey()}
}

func adding(s charter.Station) func(*Draft) error {
	return func(d *Draft) error { _, err := d.AddStation(s); return err }
}

func (a *accord) try(nation int, edit func(*Draft) error) error {
	d := NewDraft(a.c, nation)
	if err := edit(d); err != nil {
		return err
	}
	signed, err := d.Sign(a.keys.Nations[nation])
	if signed != nil {
		a.rosters = append(a.rosters, signed)
		a.c, err = Adopt(a.c, signed)
	}
	return err
}

func (a *accord) change(nation int, edit func(*Draft) error) {
	a.Helper()
	if err := a.try(nation, edit); err != nil {
		a.Fatal(err)
	}
}

func TestRostersMergeInAnyOrderAndAnyOfThemMayBeMissed(t *testing.T) {
	a := newAccord(t)
	for i := range 12 {
		a.change(i%3, adding(station(fmt.Sprint("New-", i))))
		a.change(i%3, func(d *Draft) error { return d.ChangeReplica(i%2, charter.Replica{Key: newKey()}) })
	}
	last := a.rosters[len(a.rosters)-6:]
	for seed := range uint64(50) {
		random, c := rand.New(rand.NewPCG(seed, 0)), a.c.Founding()
		heard := slices.Concat(last, a.rosters[:random.IntN(len(a.rosters))])
		random.Shuffle(len(heard), func(i, j int) { heard[i], heard[j] = heard[j], heard[i] })
		for _, roster := range heard {
			c, _ = Adopt(c, roster)
		}
		if !reflect.DeepEqual(c.Stations, a.c.Stations) || !reflect.DeepEqual(c.Nations, a.c.Nations) {
			t.Fatalf("seed %d gives another edition", seed)
		}
	}
}

func TestNumbersAreNeverReusedAndRunOut(t *testing.T) {
	a := newAccord(t)
	for i := range charter.AddedStations {
		a.change(1, adding(station(fmt.Sprint(strings.Repeat("n", 60), i))))
		number := a.c.FirstAddedStation(1) + i
		if s := a.c.Stations[number]; !s.InService() || s.Nation != 1 {
			t.Fatalf("station %d is %+v", number, s)
		}
		a.change(1, func(d *Draft) error { return d.RetireStation(number) })
	}
	if err := a.try(1, adding(station("One more"))); !errors.Is(err, ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func TestABadChangeIsExplainedAndARepeatIsHarmless(t *testing.T) {
	a := newAccord(t)
	vardo, retired := station("Vardo"), func(d *Draft) error { return d.RetireStation(0) }
	for range 2 {
		a.change(0, adding(vardo))
		a.change(0, retired)
	}
	if len(a.rosters) != 2 {
		t.Errorf("%d rosters were signed", len(a.rosters))
	}
	offTheGlobe, keyless := station("Beyond"), station("Keyless")
	offTheGlobe.LatDeg, keyless.Key = 91, nil
	before := a.c
	for want, edit := range map[string]func(*Draft) error{
		"had the name":  adding(station("vardo")),
		"lat is 91":     adding(offTheGlobe),
		"no key":        adding(keyless),
		"needs a name":  adding(station("")),
		"only Brennia":  func(d *Draft) error { return d.RetireStation(1) },
		"no station 9":  func(d *Draft) error { return d.RetireStation(9) },
		"is retired":    func(d *Draft) error { return d.ChangeStation(0, newKey(), "") },
		"host:port":     func(d *Draft) error { return d.ChangeStation(3, nil, "a b:1") },
		"is in use":     func(d *Draft) error { return d.ChangeReplica(0, charter.Replica{Key: vardo.Key}) },
		"0 to 2":        func(d *Draft) error { return d.ChangeReplica(3, charter.Replica{Key: newKey()}) },
		"key is 1 byte": func(d *Draft) error { return d.ChangeReplica(0, charter.Replica{Key: []byte{1}}) },
	} {
		if err := a.try(0, edit); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) || a.c != before {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAHostileRosterTouchesNothingOfAnothers(t *testing.T) {
	a := newAccord(t)
	own := int32(a.c.FirstAddedStation(1))
	for name, r := range map[string]*msg.Roster{
		"another's roster":     {Nation: 0, Version: 1},
		"no nation's":          {Nation: -1, Version: 1},
		"a key to come":        {Nation: 1, Generation: 1, Version: 1},
		"another's station":    {Nation: 1, Version: 1, Stations: []*msg.Roster_Station{{Station: 0, Retired: true}}},
		"another's number":     {Nation: 1, Version: 1, Stations: []*msg.Roster_Station{{Station: own - 1, Name: "X", Antennas: 1, Key: newKey()}}},
		"a number past its 64": {Nation: 1, Version: 1, Stations: []*msg.Roster_Station{{Station: own + charter.AddedStations, Name: "X", Antennas: 1, Key: newKey()}}},
		"a negative number":    {Nation: 1, Version: 1, Stations: []*msg.Roster_Station{{Station: -1}}},
		"a fourth replica":     {Nation: 1, Version: 1, Replicas: []*msg.Roster_Replica{{Replica: 3}}},
		"padding":              {Nation: 1, Version: 1, Stations: []*msg.Roster_Station{{Station: 1, Name: strings.Repeat("x", MaxRosterBytes)}}},
	} {
		if c, err := Adopt(a.c, msg.Accord(a.c.Fingerprint()).Sign(a.keys.Nations[1], r)); err == nil || c != a.c {
			t.Errorf("%s was taken: %v", name, err)
		}
	}
}

func TestTheFirstRosterUnderANewKeyOutranksAllOfAThiefs(t *testing.T) {
	a := newAccord(t)
	thiefs := msg.Accord(a.c.Fingerprint()).Sign(a.keys.Nations[0], &msg.Roster{Version: 1<<32 - 1, Stations: []*msg.Roster_Station{{Retired: true}}})
	partner, _ := Adopt(a.c, thiefs)
	public, private := charter.NewKey()
	replace := &msg.ReplaceKey{Succession: new(msg.Succession), Key: public, Mandate: 2}
	var err error
	if a.c, err = amend.Adopt(a.c, amend.Enact(a.c, &msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: replace}}, a.keys.Nations)); err != nil {
		t.Fatal(err)
	}
	a.keys.Nations[0] = private
	a.change(0, func(*Draft) error { return nil })
	if partner.Stations[0].InService() {
		t.Fatal("the thief's roster did nothing")
	}
	partner, _ = Follow(partner, Since(a.c, MarkOf(partner), 1<<20), nil)
	if partner, _ = Adopt(partner, thiefs); !partner.Stations[0].InService() {
		t.Error("the thief's roster still counts")
	}
}

func TestAnExportHasTheWholeEdition(t *testing.T) {
	a := newAccord(t)
	a.change(2, adding(station("Vardo")))
	text, _ := Export(a.c)
	founding, err := charter.Parse(text)
	if err != nil || founding.Verify() != nil {
		t.Fatal(err, founding.Verify())
	}
	if c, err := Import(founding); err != nil || !reflect.DeepEqual(c.Stations, a.c.Stations) {
		t.Errorf("it is another edition: %v", err)
	}
	founding.Changes[len(founding.Changes)-1]++
	if _, err := Import(founding); err == nil {
		t.Error("forged changes were taken")
	}
}
