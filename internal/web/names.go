package web

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/internal/world/charter"
)

// A client may name a satellite, station or nation wherever it may number one. Names are turned into
// numbers before the handler runs, so that no operation needs to know.

// finders has the fields and parameters that take names.
var finders = map[string]func(*charter.Charter, string) (int, error){
	"satellite": (*charter.Charter).FindSatellite, "satellites": (*charter.Charter).FindSatellite, "barred_satellites": (*charter.Charter).FindSatellite,
	"station": (*charter.Charter).FindStation,
	"nation":  (*charter.Charter).FindNation, "barred_partners": (*charter.Charter).FindNation,
	"like": (*charter.Charter).FindSatellite, "pilot": (*charter.Charter).FindNation,
	"giver": (*charter.Charter).FindNation, "receiver": (*charter.Charter).FindNation,
}

// nameable matches the places in a body where those fields can be.
var nameable = regexp.MustCompile(`^(?:/order_parameters|/add_satellite|/retire_satellite|/replace_key)?/(\w+)(?:/\d+)?$`)

// resolveName returns the number for a field's value, if that is a name, and otherwise the value.
func (s *server) resolveName(field, value string) (string, *problem) {
	if _, err := strconv.ParseFloat(value, 64); err == nil || value == "" || finders[field] == nil {
		return value, nil
	}
	number, err := finders[field](s.charter(), value)
	if err != nil {
		return "", invalid.about(field, "%.200s", err)
	}
	return strconv.Itoa(number), nil
}

func (s *server) withNamesResolved(to route, handle http.HandlerFunc) http.HandlerFunc {
	if to.resolvesNames {
		return handle
	}
	return func(w http.ResponseWriter, r *http.Request) {
		if wrong := s.resolveNamesInRequest(r); wrong != nil {
			writeProblem(w, wrong)
			return
		}
		handle(w, r)
	}
}

func (s *server) resolveNamesInRequest(r *http.Request) (wrong *problem) {
	query := r.URL.Query()
	for field := range finders {
		inPath, wrong := s.resolveName(field, r.PathValue(field))
		if wrong != nil {
			return wrong
		} else if inPath != "" {
			r.SetPathValue(field, inPath)
		}
		if inQuery, wrong := s.resolveName(field, query.Get(field)); wrong != nil {
			return wrong
		} else if inQuery != query.Get(field) {
			query.Set(field, inQuery)
			r.URL.RawQuery = query.Encode()
		}
	}
	if r.ContentLength != 0 {
		// The operation deals with a body that is too long or breaks off.
		body, _ := io.ReadAll(io.LimitReader(r.Body, maxBodyBytes))
		body, wrong = s.resolveNamesInBody(body)
		r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), r.Body))
	}
	return wrong
}

// resolveNamesInBody replaces the names in a body with numbers. It leaves a body that isn't JSON as it
// is.
func (s *server) resolveNamesInBody(body []byte) (numbered []byte, _ *problem) {
	copied := 0
	for in := jsontext.NewDecoder(bytes.NewBuffer(body)); ; {
		container, length := in.StackIndex(in.StackDepth())
		if isKey := container == '{' && length%2 == 0; isKey || in.PeekKind() != '"' || in.StackDepth() > 2 {
			if _, err := in.ReadToken(); err != nil {
				return append(numbered, body[copied:]...), nil
			}
			continue
		}
		quoted, err := in.ReadValue()
		if err != nil {
			return body, nil
		}
		field := nameable.FindStringSubmatch(string(in.StackPointer()))
		if field == nil {
			continue
		}
		name, _ := jsontext.AppendUnquote(nil, quoted)
		number, wrong := s.resolveName(field[1], string(name))
		if wrong != nil {
			return nil, wrong
		} else if end := int(in.InputOffset()); number != string(name) {
			numbered, copied = append(append(numbered, body[copied:end-len(quoted)]...), number...), end
		}
	}
}
