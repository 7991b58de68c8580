// Package placement makes a search for a place cost what its answer needs, and not what its range or the fleet has.
//
// In a crisis nearly every sighting is full, and thousands of orders look through the same ones. An Index remembers the few
// seconds that were found vacant, so that the next order passes the rest in a few nanoseconds. A Sieve tells the workers that search
// the sky where the nation holds nothing, so that they need not work those sightings out at all.
//
// Both only rule sightings out. What they let through is placed by the ledger, which this package never sees.
package placement

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
)

// LeafS is how many seconds of a satellite are read at once. That is about one sighting, and it divides an hour.
const LeafS = 120

// A Reading numbers the looks at a replica's ledger and mirror. Later ones are higher.
type Reading uint64

// A Vacancy is some seconds that their holder has not claimed.
type Vacancy struct {
	escrow.Run
	Holder int
}

// A Scope says whose vacancies a leaf has. The narrower ones are cheaper to read.
type Scope int64

const (
	Unmoved Scope = iota // the nation's own, which no deed has moved
	Held                 // all of the nation's
	All                  // every nation's
	scopes
)

// A Leaf has the vacancies among LeafS seconds of a satellite, earliest first.
type Leaf struct {
	Read      Reading // 0 if never
	Vacancies []Vacancy
	key       int64
}

// An Index has the leaves that searches have read. Nothing keeps them up to date, so each search says how old a reading it will believe.
// The zero value is empty.
type Index struct{ pages [scopes]map[int]*[]Leaf }

// Leaf returns the one that holds a second, for the caller to fill if it is too old. It is good until the next call.
func (x *Index) Leaf(satellite int, second int64, scope Scope) *Leaf {
	page, key := x.pages[scope][satellite], second/LeafS
	if page == nil {
		if page = new([]Leaf); x.pages[scope] == nil {
			x.pages[scope] = map[int]*[]Leaf{}
		}
		x.pages[scope][satellite] = page
	}
	i, has := slices.BinarySearchFunc(*page, key, func(leaf Leaf, key int64) int { return cmp.Compare(leaf.key, key) })
	if !has {
		*page = slices.Insert(*page, i, Leaf{key: key})
	}
	return &(*page)[i]
}

// Forget drops all that is known of a satellite.
func (x *Index) Forget(satellite int) {
	for _, pages := range x.pages {
		delete(pages, satellite)
	}
}

// ForgetPartnersOn drops what is known of partners' seconds of a satellite.
func (x *Index) ForgetPartnersOn(satellite int) { delete(x.pages[All], satellite) }

// ForgetPartners drops all that is known of partners' seconds.
func (x *Index) ForgetPartners() { x.pages[All] = nil }
