package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAProfileMayHaveAByteOrderMark(t *testing.T) {
	if profile, err := parseProfile([]byte("\uFEFF" + `{"nations":[{"nation":2}]}` + "\r\n")); err != nil || profile.Nations[0].Nation != 2 {
		t.Errorf("got %+v, %v", profile, err)
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(`{"nations":[{"nation":2}]}`)
	if profile, err := parseProfile([]byte(wide)); err != nil || profile.Nations[0].Nation != 2 {
		t.Errorf("one in UTF-16 gave %+v, %v", profile, err)
	}
	if _, err := parseProfile([]byte("{\"name\":\"\xE9\"}")); err == nil || !strings.Contains(err.Error(), "UTF-8") {
		t.Errorf("one in Latin-1 gave %v", err)
	}
}

func TestATokenMayEndInACarriageReturn(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			w.WriteHeader(http.StatusUnauthorized)
		}
		io.WriteString(w, "{}")
	}))
	defer node.Close()
	c, err := New(Config{Endpoints: []string{node.URL}, Token: "secret\r", NoRetry: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Status(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestWhatNoHeaderCanCarryIsNotTried(t *testing.T) {
	config := Config{Endpoints: []string{"127.0.0.1:1"}, Token: "two\nsecrets", NoRetry: true}
	if _, err := New(config); err == nil || strings.Contains(err.Error(), "secrets") {
		t.Errorf("a token of two lines gave %v", err)
	}
	config.Token, config.Observe = "secret", func(_ context.Context, a Attempt) { t.Errorf("it was tried: %v", a.Err) }
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.OpenSatellite(WithWriteID(t.Context(), "id\r"), 0, Opening{}); err == nil {
		t.Error("the write succeeded")
	}
}

func TestAListOfClaimsSaysWhoseItMayLack(t *testing.T) {
	for mark, want := range map[string]string{
		``:               "",
		`,"unheard":[1]`: "nation 1 is not heard",
		`,"partial":[{"nation":2,"whole_from":"2027-01-05T00:00:00Z"}]`: "nation 2 may have more orders before 2027-01-05T00:00:00Z",
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("cursor") {
				io.WriteString(w, `{"items":[{"serial":2}]}`)
			} else {
				io.WriteString(w, `{"items":[{"serial":1}],"next":"2"`+mark+`}`)
			}
		}))
		defer node.Close()
		var items int
		var last error
		for _, last = range connect(t, Config{}, node.URL).AllClaims(t.Context(), ClaimFilter{}) {
			if last == nil {
				items++
			}
		}
		if items != 2 || errors.Is(last, ErrIncomplete) != (want != "") || last != nil && !strings.Contains(last.Error(), want) {
			t.Errorf("with the mark %q, it gave %d orders and then %v", mark, items, last)
		}
	}
}
