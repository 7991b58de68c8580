package stapi

import (
	"fmt"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

func is(property, op, values string) string {
	return fmt.Sprintf(`{"op": %q, "args": [{"property": %q}, %s]}`, op, property, values)
}

func join(op, one, other string) string {
	return fmt.Sprintf(`{"op": %q, "args": [%s, %s]}`, op, one, other)
}

func TestFiltersOnTheViewChooseOpportunitiesAndLimitOrders(t *testing.T) {
	steep, sunny := is(offNadir, "<=", "20"), is(sunElevation, ">=", "30")
	opportunities := []client.Opportunity{
		{Sensor: client.Optical, View: client.View{OffNadirDeg: 5, SunElevationDeg: 15}},
		{Sensor: client.Optical, View: client.View{OffNadirDeg: 20, SunElevationDeg: 40}},
		{Sensor: client.Radar, View: client.View{OffNadirDeg: 35, SunElevationDeg: -20}},
	}
	const refused = ""
	for filter, want := range map[string]struct {
		offered       []int
		search, order string // the limits that each is given
	}{
		steep:                            {[]int{0, 1}, `{"max_off_nadir_deg":20}`, `{"max_off_nadir_deg":20}`},
		is(offNadir, "<", "20"):          {[]int{0}, `{"max_off_nadir_deg":19.99}`, `{"max_off_nadir_deg":19.99}`},
		is(offNadir, "<=", "60"):         {[]int{0, 1, 2}, `{}`, `{}`},
		is(offNadir, "between", "10,30"): {[]int{1}, `{"max_off_nadir_deg":30}`, refused},
		sunny:                            {[]int{1}, `{"min_sun_deg":30}`, `{"sensor":"optical","min_sun_deg":30}`},
		is(sunElevation, "<", "0"):       {[]int{2}, `{}`, refused},
		join("and", steep, sunny):        {[]int{1}, `{"min_sun_deg":30,"max_off_nadir_deg":20}`, `{"sensor":"optical","min_sun_deg":30,"max_off_nadir_deg":20}`},
		join("or", steep, sunny):         {[]int{0, 1}, `{}`, refused},
		is("sensor", "=", `"radar"`):     {[]int{2}, `{"sensor":"radar"}`, `{"sensor":"radar"}`},
		join("and", sunny, is("sensor", "=", `"radar"`)): {nil, `{"sensor":"radar","min_sun_deg":30}`, refused},
		is(offNadir, "<=", `"20"`):                       {nil, refused, refused},
		is(offNadir, "between", "10"):                    {nil, refused, refused},
	} {
		limits := func(r client.Request, err error) string {
			if err != nil {
				return refused
			}
			text, _ := json.Marshal(r.Image)
			return string(text)
		}
		text := body(`"../.."`, `, "filter": `+filter)
		search, err := ParseSearch(text)
		var offered []int
		for i, o := range opportunities {
			if err == nil && search.Wants(o) {
				offered = append(offered, i)
			}
		}
		if searched, ordered := limits(search.Request, err), limits(ParseOrder(text, "")); !slices.Equal(offered, want.offered) || searched != want.search || ordered != want.order {
			t.Errorf("%s offers %v, searches with %s and orders with %s; want %+v", filter, offered, searched, ordered, want)
		}
	}
}
