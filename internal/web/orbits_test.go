package web

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func TestAnEmptyOMMFailsAFileOnlyIfItIsOfTheFleet(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		leader, _ := startThree(t)
		ours := leader.node.Charter().Satellites[0]
		sound := orbit.OMM([]orbit.Entry{{Name: ours.Name, Elements: ours.Orbit}})
		for name, want := range map[string]int{"DEBRIS": http.StatusOK, ours.Name: http.StatusUnprocessableEntity} {
			body, _ := json.Marshal(client.OrbitFile{Text: fmt.Sprintf(`%s{"OBJECT_NAME":%q}`, sound, name)})
			w := ask(t.Context(), leader.handler, http.MethodPost, "/v1/orbits", string(body))
			if w.Code != want || want != http.StatusOK && !strings.Contains(w.Body.String(), "OMM 2") {
				t.Errorf("with an empty entry for %s, got %d %s", name, w.Code, w.Body)
			}
		}
	})
}

func TestARepeatedLoadSaysPublishedOnlyWhileItsElementsAreInUse(t *testing.T) {
	t.Parallel()
	d := startLoneNation(t, charter.Size{Nations: 1, Stations: 1, Satellites: 1}, 0, 0)
	writes := lateCopies(d.node.Charter())
	load := writes[slices.IndexFunc(writes, func(c lateCopy) bool { return c.operation == "load-orbits" })]
	expect := func(id, request, word string) {
		t.Helper()
		if w := d.sendWrite(t, id, request); !strings.Contains(w.Body.String(), word) {
			t.Errorf("got %d %s, not %s", w.Code, w.Body, word)
		}
	}
	expect("first", load.write, "published")
	expect("first", load.write, "published")
	expect("other", load.later[0], "published")
	expect("first", load.write, client.CodeAlreadyDone)
	expect("anew", load.write, "published")
}
