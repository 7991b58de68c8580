package keeperset

// A centre that has lost its keepers, and is not free, appeals to its partners. They grant the nation a new key, as in a routine change,
// so its orders stand, and satellites fence any site that has been recovered from those keepers. The motion's reason names the site
// that appealed and its new keepers. Partners of any release carry that, and their administrators read it before they vote.

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

const appealWords, appealKeepers = "its keepers are lost: site ", " goes on with stations "

// AppealReason words the motion by which this site would have other keepers. The set must have a number for its appeals.
func (s *Set) AppealReason(c *charter.Charter, nation int, keepers []int32) (string, error) {
	stations, err := checked(c, nation, &Group{Stations: keepers})
	if err == nil && stations == nil {
		err = &InvalidError{"name at least one; if no station is left, add a keeper first"}
	}
	return fmt.Sprintf("%s%016x%s%s", appealWords, s.GetAppeal(), appealKeepers, strings.Trim(fmt.Sprint(stations), "[]")), err
}

func parseAppeal(reason string) (site uint64, keepers []int32, ok bool) {
	rest, isAppeal := strings.CutPrefix(reason, appealWords)
	number, list, _ := strings.Cut(rest, appealKeepers)
	site, err := strconv.ParseUint(number, 16, 64)
	for _, word := range strings.Fields(list) {
		station, wrong := strconv.ParseInt(word, 10, 32)
		keepers, isAppeal = append(keepers, int32(station)), isAppeal && wrong == nil
	}
	return site, keepers, isAppeal && err == nil && site != 0 && keepers != nil
}

// Granted follows the grant of a mandate to the nation, on all satellites. If that answers this site's appeal, it changes the keepers and says
// so. It needs no joint step, since a site that has the old ones has lost its mandate. If it answers another site's, this one must halt.
func (st *State) Granted(s store.Store, c *charter.Charter, nation int, mandate uint32, reason string) (did string, superseded bool) {
	site, keepers, ok := parseAppeal(reason)
	if !ok || mandate <= st.Set.GetLife() {
		return "", false
	} else if site != st.Set.GetAppeal() {
		return "", true
	}
	own := Stations(c, nation)
	keepers = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(keepers))), func(station int32) bool { return !slices.Contains(own, station) })
	if len(keepers) == 0 || len(keepers) > MostKeepers {
		return "", false
	}
	next := st.Set.clone()
	next.Life, next.Epoch, next.Groups, next.Dropped, next.Noticed = mandate, 0, []*Group{{Stations: keepers}}, nil, nil
	st.save(s, next)
	return fmt.Sprint("by the partners' vote, the keepers are ", keepers), false
}

// Recovered must follow a recovery from the keepers' log. The new site then doesn't take an answer to the old one's appeal for its own.
// Nor does it repeat the old one's word that the keepers have the log.
func (st *State) Recovered(s store.Store) {
	st.Survey = new(Survey)
	s.Delete([]byte{surveyPrefix})
	if st.Set.GetAppeal() != 0 {
		next := st.Set.clone()
		next.Appeal = 0
		st.save(s, next)
	}
}
