package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// Files of orders, exports and cancellations of many: their scenario, their checks and their plants.

type OrderFile struct {
	Text     string `json:"text"`
	Defaults struct {
		Label       string `json:"label"`
		Acknowledge string `json:"acknowledge"`
	} `json:"defaults"`
}

type CheckedFile struct {
	Orders   []Request
	Problems []struct{ Where string }
}

const (
	badRow      = "with a bad last row"
	anotherDesk = "by another desk"
)

func bulk(r *Play) {
	m := spread(20)
	m.Urgent = 0.3 // so that watches have new lane numbers to show
	r.load(0, 36, m)
	r.keepWatching()
	r.troubleDesks()
	r.loseDesksDisks()
	r.sendFiles(60)
}

// sendFiles has two desks of each nation send so many in half a minute.
func (r *Play) sendFiles(count int) {
	desks := make([][2]Token, r.Nations)
	for n := range desks {
		for i := range desks[n] {
			desks[n][i] = as[Token](r.once(post("make_token", n, "/v1/tokens", Token{Name: r.id("desk"), Role: "task"}), i).Answer, nil)
		}
	}
	for i := range count {
		n, which := i%r.Nations, i/r.Nations%2
		r.at(1+30*float64(i)/float64(count), func() {
			r.spawn(&r.desks, func() { r.sendFile(n, desks[n][which], desks[n][1-which], r.dice("file", i)) })
		})
	}
}

// sheet writes orders as a spreadsheet in Europe would, without their ids.
func sheet(rows []Request) string {
	var b strings.Builder
	b.WriteString("\ufeffName;Satellite;Longitude;Latitude;Not before;Not after;Duration (s);Energy (J);Storage (MB)\r\n")
	for _, o := range rows {
		where := ";;"
		if o.Satellite != nil {
			where = fmt.Sprint(*o.Satellite, ";;")
		} else if o.Target != nil {
			where = strings.ReplaceAll(fmt.Sprintf(";%v;%v", o.Target[0], o.Target[1]), ".", ",")
		}
		fmt.Fprintf(&b, "%q;%s;%v;%v;%d;%d;%d\r\n", o.Note, where, o.NotBefore, o.NotAfter, o.Duration, o.Energy, o.Storage)
	}
	return b.String()
}

// sendFile does what docs/bulk.md says: it has a sheet checked, is interrupted halfway through ordering it, and starts again.
// It then exports those orders, and cancels some, as the other desk tries to.
func (r *Play) sendFile(n int, desk, other Token, dice *rand.Rand) {
	rows := make([]Request, 2+dice.IntN(1+dice.IntN(200)))
	for i := range rows {
		rows[i] = r.request(Mix{InTurn: 1, Place: 0.3, Exact: 0.1, Ahead: 5 * hour}, dice)
		rows[i].Note = fmt.Sprint("Tromsø; berth ", i)
	}
	var file OrderFile
	file.Text, file.Defaults.Label, file.Defaults.Acknowledge = sheet(rows), r.id("sheet"), "in_turn"
	spoilt := file
	spoilt.Text += "Nowhere;;10;97,5;;;4;800;400\r\n"
	r.once(post("file", n, "/v1/order-files", spoilt).tagged(badRow), dice.IntN(replicas))
	var orders []Request
	for _, part := range []int{len(rows) / 2, len(rows)} {
		orders = as[CheckedFile](r.insist(post("file", n, "/v1/order-files", file), dice.IntN(replicas)).Answer, nil).Orders
		if len(orders) != len(rows) || !r.send(batch(n, orders[:part]).with(desk), dice.IntN(replicas)).ok() {
			return
		}
	}
	export := get("export", n, "/v1/export?format=geojson&label="+file.Defaults.Label).tagged(file.Defaults.Label)
	cancelSome := func() Ask {
		ids := []string{r.id("never-sent")}
		for _, i := range dice.Perm(len(orders))[:len(orders)/2] {
			ids = append(ids, orders[i].ID)
		}
		return post("cancellations", n, "/v1/cancellations", map[string]any{"ids": ids})
	}
	r.once(export, dice.IntN(replicas))
	r.once(cancelSome().with(other).tagged(anotherDesk), dice.IntN(replicas))
	sleep(r.hurry, 12*dice.Float64())
	r.insist(cancelSome().with(desk), dice.IntN(replicas))
	r.once(export, dice.IntN(replicas))
}

// checkFiles: a file is read as it was written, or its bad row is named. Each row has one id at every replica, so none is ordered twice.
func checkFiles(f *Facts, v *Finding) {
	read, labels := map[string][]Request{}, map[idKey]string{}
	for _, c := range f.ByOp["file"] {
		label, got := c.File.Defaults.Label, c.Checked
		if !c.firm() {
			continue
		} else if c.Tag == badRow {
			v.expect(len(got.Orders) == 0 && len(got.Problems) == 1 && got.Problems[0].Where == fmt.Sprint("line ", strings.Count(c.File.Text, "\n")),
				"%v had a bad last row, and gave %d orders and %v", c, len(got.Orders), got.Problems)
			continue
		}
		v.expect(sheet(got.Orders) == c.File.Text, "%v did not read %s as it was written: %v %s", c, label, got.Problems, c.Problem.Detail)
		if earlier, again := read[label]; again {
			v.expect(slices.EqualFunc(earlier, got.Orders, func(a, b Request) bool { return a.ID == b.ID }), "%v gave %s other ids than before", c, label)
			continue
		}
		read[label] = got.Orders
		for _, o := range got.Orders {
			v.expect(labels[idKey{c.Nation, o.ID}] == "" && o.Label == label && o.Acknowledge == c.File.Defaults.Acknowledge, "%v gave a row the id %s again, or not its defaults", c, o.ID)
			labels[idKey{c.Nation, o.ID}] = label
		}
	}
	for _, l := range f.whole() {
		if l.Final != nil && (l.Final.Label != "" || labels[l.idKey] != "") {
			v.expect(l.Final.Label == labels[l.idKey], "%v has the label %q, and is no row of that file", l, l.Final.Label)
		}
	}
}

// checkExports: one has each order of its label that was saved, once, and no other. The checks of reads judge what it says of them.
func checkExports(f *Facts, v *Finding) {
	for _, c := range f.ByOp["export"] {
		has := map[string]bool{}
		for _, o := range c.Orders {
			v.expect(o.Label == c.Tag && !has[o.ID], "%v has order %s twice, or under another label", c, o.ID)
			has[o.ID] = true
		}
		for _, l := range f.Lives {
			if c.ok() && l.Request.Label == c.Tag && l.Saved < c.Sent {
				v.expect(has[l.ID], "%v lacks %v", c, l)
			}
		}
	}
}

// checkCancellations: each id is answered as if it had come alone, and a desk cancels only what it sent.
// That a cancelled order stays so and never runs, and that no other is cancelled, is for the checks of endings.
func checkCancellations(f *Facts, v *Finding) {
	for _, c := range f.ByOp["cancellations"] {
		if !c.firm() || !v.expect(len(c.Results) == len(c.Cancels), "%v has %d answers for %d ids", c, len(c.Results), len(c.Cancels)) {
			continue
		}
		for i, id := range c.Cancels {
			switch l, got := f.ByID[idKey{c.Nation, id}], c.Results[i]; {
			case len(l.Seen) == 0:
				v.expect(got.Status == 404 || got.Status == 409 && got.Problem.Code == "unknown", "%v answers %d for %s, which is no order", c, got.Status, id)
			case c.Tag == anotherDesk:
				v.expect(got.Status == 403, "%v answers %d for %v, which is another desk's", c, got.Status, l)
			default:
				v.expect(got.Order != nil && got.Order.ID == id && (got.Order.ended() || got.Order.Cancelling), "%v answers %d for %v, and leaves it standing", c, got.Status, l)
			}
		}
	}
}

func (f *Facts) cancelledInBulk() *Order {
	cancelled := func(o *Order) bool { return o.State == "cancelled" }
	return first(f.call("cancellations", func(c *Call) bool { return slices.ContainsFunc(c.Orders, cancelled) }).Orders, cancelled)
}

var bulkPlants = []Plant{
	{"files", "a row is misread", func(f *Facts) { f.tagged("file", "")[0].Checked.Orders[0].Energy *= 10 }},
	{"files", "a file with a bad row is taken", func(f *Facts) { f.tagged("file", badRow)[0].Checked.Problems = nil }},
	{"files", "another replica gives a row another id", func(f *Facts) { all := f.tagged("file", ""); all[len(all)-1].Checked.Orders[0].ID = "other" }},
	{"files", "a file has more orders than rows", func(f *Facts) { f.plain().Final.Label = f.ByOp["file"][0].File.Defaults.Label }},
	{"exports", "an export lacks an order", func(f *Facts) { c := f.call("export", (*Call).ok); c.Orders = c.Orders[1:] }},
	{"exports", "an export has another label's order", func(f *Facts) { c := f.call("export", (*Call).ok); c.Orders = append(c.Orders, f.plain().Final) }},
	{"cancellations", "one of many is left standing", func(f *Facts) { f.cancelledInBulk().State = "held" }},
	{"cancellations", "a desk cancels another's order", func(f *Facts) { f.tagged("cancellations", anotherDesk)[0].Results[1].Status = 200 }},
	{"saved", "a new leader has lost one of many cancellations", func(f *Facts) {
		o := f.cancelledInBulk()
		f.ByID[idKey{o.Nation, o.ID}].Final.State = "held"
	}},
	{"true_endings", "another desk's cancellation is refused, and takes effect", func(f *Facts) {
		for _, c := range f.tagged("cancellations", anotherDesk) {
			if l := f.ByID[idKey{c.Nation, c.Cancels[1]}]; l.Final != nil && l.Runs == nil {
				l.Final.State = "cancelled"
			}
		}
	}},
}
