package node

import "testing"

// Whichever of three lenders each hears.
func TestNoTwoReplicasSendADeskToEachOther(t *testing.T) {
	defers := func(own, theirs int) (does bool) {
		lenders := func(set int) (heard []int32) {
			for lender := range int32(3) {
				if set>>lender&1 == 1 {
					heard = append(heard, lender)
				}
			}
			return heard
		}
		var s siblingLenders
		s.note(1, lenders(theirs))
		for lender := range 3 {
			does = does || own>>lender&1 == 0 && s.add(lender, func() []int32 { return lenders(own) })
		}
		return does
	}
	for own := range 8 {
		for theirs := range 8 {
			if got, hearsMore := defers(own, theirs), own != theirs && own&theirs == own; got != hearsMore {
				t.Errorf("one that hears %03b leaves the answer to one that hears %03b: %v", own, theirs, got)
			}
		}
	}
}
