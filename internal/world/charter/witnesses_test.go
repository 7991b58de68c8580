package charter

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestNamedWitnessesAreSignedAndSurviveTheFile(t *testing.T) {
	c, keys := signed(t, Size{Nations: 21, Stations: 21, Satellites: 1})
	unnamed := c.Fingerprint()
	c.NameNearestWitnesses(func(a, b int) time.Duration { return time.Duration((a - b + 21) % 3) })
	if err := keys.SignAll(c); err != nil || c.Fingerprint() == unnamed {
		t.Fatalf("the fingerprint stays, or %v", err)
	}
	text, _ := c.Marshal()
	read, err := decode(text)
	if err != nil || read.Validate() != nil || read.Verify() != nil {
		t.Fatalf("%v, reading\n%s", err, text)
	}
	if got := read.Witnesses(16); !slices.Equal(got, []int{19, 1, 4, 7, 10, 13}) {
		t.Errorf("the witnesses of nation 16 are %v, and not its region", got)
	}
}

func TestTheNearestWitnessesAreValidThoughAllPreferTheSame(t *testing.T) {
	for nations := 1; nations <= 40; nations++ {
		c, _ := Draft(Size{Nations: nations, Satellites: 1})
		c.NameNearestWitnesses(func(_, witness int) time.Duration { return time.Duration(witness) })
		if err := c.ValidateDraft(); err != nil {
			t.Errorf("among %d nations: %v", nations, err)
		}
	}
}

func TestAListOfWitnessesThatWouldWeakenTheQuorumIsRefused(t *testing.T) {
	for want, witnesses := range map[string][]int{
		"names 5 witnesses; name 6": {1, 2, 3, 4, 5},
		"names 8 witnesses; name 6": {1, 2, 3, 4, 5, 6, 7, 8},
		"its own witness":           {19, 2, 3, 4, 5, 6},
		"as a witness twice":        {1, 2, 3, 4, 5, 1},
		"no nation 20":              {1, 2, 3, 4, 5, 20},
		"the limit is 12":           {1, 2, 3, 4, 5, 6},
	} {
		c, _ := Draft(Size{Nations: 20, Satellites: 1})
		for giver := 12; giver < 20; giver++ {
			c.Nations[giver].Witnesses = witnesses
		}
		if err := c.ValidateDraft(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", witnesses, err, want)
		}
	}
}

func TestRoundTripsAsPeopleSaveThem(t *testing.T) {
	c, _ := Draft(Size{Nations: 2, Satellites: 1})
	for text, want := range map[string]string{
		"Aldmark,Brennia,23.5":                                  "",
		"\ufefffrom,to,ms\r\n \r\n\"aldmark\", 1 ,23.5 ms,\r\n": "",
		"# by ping\n0,0,0\n1,0,23.5\n0,1,20\n":                  "",
		"":                                                      "round trips to 0 partners",
		"Aldmark;Brennia;23.5":                                  "line 1: give two nations",
		"Aldmark,Brennia,23,5":                                  "line 1: give two nations",
		"Aldmark,Brenia,23.5":                                   `line 1: the charter has no nation "Brenia"`,
		"0,1,5\n0,1,NaN":                                        "line 2: the round trip must be",
		"Aldmark,Brennia,-1":                                    "line 1: the round trip must be",
		"Aldmark,Br\xe9nnia,1":                                  "UTF-8",
	} {
		trips, err := c.parseRoundTrips([]byte(text))
		if want == "" && (err != nil || trips.Between(1, 0) != 23500*time.Microsecond) || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %v and %v, want %q", text, trips, err, want)
		}
	}
}
