package web

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// A route is an operation, who may use it, and which gate it goes through.
type route struct {
	pattern      string // as for http.ServeMux
	id           string
	role         client.Role // empty: anyone
	gate         *gate       // by default the one for ordinary requests
	tag          string
	summary      string
	details      string
	status       int   // of success; by default 200
	maxBodyBytes int64 // by default maxChangeBytes
	// hasOwnDeadline is set if the handler answers in time by itself, and is spared a timer for each request.
	hasOwnDeadline bool
	// skipsTouchCheck is set for what operators need just when a replica has no majority, and if
	// the handler calls checkInTouch itself, after a refusal that says more.
	skipsTouchCheck bool
	// namesVersion is set for a write whose body says which state it changes, so that a late copy does nothing. It needs no write id.
	namesVersion bool
	// diagnoses is set for an administrator's read of the process, which has nothing from the ledger. It is needed most while that
	// is in doubt, so it waits for no other replica or station.
	diagnoses bool
	// timed is set if it submits orders, whose wait then counts from when the request came.
	timed bool
	// onlyReads is set for a POST that changes nothing.
	onlyReads bool
}

func (to route) writes() bool { return !to.onlyReads && !strings.HasPrefix(to.pattern, http.MethodGet) }

// A router is where operations are served and described.
type router struct {
	mux    *listingMux
	api    huma.API
	routes map[string]route // by pattern
	admit  func(route, http.HandlerFunc) http.HandlerFunc
	// run calls the handlers that serve and serveLarge have added, once their input is decoded.
	run func(ctx context.Context, to route, input any, handle func(context.Context) error) error
}

// A listingMux keeps its patterns, so that a test can go through all that is served, however it was mounted.
type listingMux struct {
	*http.ServeMux
	patterns []string
}

func (m *listingMux) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	m.patterns = append(m.patterns, pattern)
	m.ServeMux.HandleFunc(pattern, handler)
}

func newRouter(admit func(route, http.HandlerFunc) http.HandlerFunc) *router {
	r := &router{mux: &listingMux{ServeMux: http.NewServeMux()}, routes: map[string]route{}, admit: admit}
	r.run = func(ctx context.Context, _ route, _ any, handle func(context.Context) error) error {
		return handle(ctx)
	}
	schemas := huma.NewMapRegistry("#/components/schemas/", func(t reflect.Type, hint string) string {
		name := huma.DefaultSchemaNamer(t, hint)
		if item, ok := strings.CutPrefix(name, "Page"); ok {
			return item + "Page"
		}
		return name
	})
	schemas.RegisterTypeAlias(reflect.TypeFor[problem](), reflect.TypeFor[client.Problem]())
	r.api = humago.New(r, huma.Config{
		Formats: map[string]huma.Format{"application/json": jsonFormat, "json": jsonFormat}, DefaultFormat: "application/json",
		OpenAPI: &huma.OpenAPI{
			Info: &huma.Info{Title: "Boreal control node", Version: "1",
				Description: "One nation's door to the fleet. Any replica answers. Times are mission time. Send a token as \"Authorization: Bearer ...\"."},
			Tags: []*huma.Tag{{Name: "orders"}, {Name: "campaigns"}, {Name: "fleet"}, {Name: "partners"}, {Name: "lending"}, {Name: "mandates"}, {Name: "administration"}},
			Components: &huma.Components{Schemas: schemas,
				SecuritySchemes: map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}},
		},
	})
	return r
}

// HandleFunc is how huma mounts a handler. It puts every one behind admit, so none can be
// served without its route's checks.
func (r *router) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	to, ok := r.routes[pattern]
	if !ok {
		panic("no route says who may " + pattern)
	}
	if method, path, _ := strings.Cut(pattern, " "); strings.HasPrefix(path, "/v1/") { // probes and scrapers may add what they like
		handler = checkingQuery(r.api.OpenAPI().Paths[path], method, handler)
	}
	r.mux.HandleFunc(pattern, r.admit(to, handler))
}

// checkingQuery lets through only the parameters that an operation is described with.
func checkingQuery(path *huma.PathItem, method string, next http.HandlerFunc) http.HandlerFunc {
	operations := map[string]*huma.Operation{http.MethodGet: path.Get, http.MethodPost: path.Post, http.MethodPut: path.Put, http.MethodDelete: path.Delete}
	var known []string
	for _, parameter := range operations[method].Parameters {
		if parameter.In == "query" {
			known = append(known, parameter.Name)
		}
	}
	return func(w http.ResponseWriter, request *http.Request) {
		if wrong := checkQuery(request.URL.RawQuery, known...); wrong != nil {
			writeProblem(w, wrong)
			return
		}
		request.URL.RawQuery = withPlainTimes(request.URL.RawQuery)
		next(w, request)
	}
}

func (r *router) ServeHTTP(w http.ResponseWriter, request *http.Request) { r.mux.ServeHTTP(w, request) }

func (r *router) operation(to route) huma.Operation {
	r.routes[to.pattern] = to
	method, path, _ := strings.Cut(to.pattern, " ")
	op := huma.Operation{
		Method: method, Path: path, OperationID: to.id, Tags: []string{to.tag}, Summary: to.summary, Description: to.details,
		DefaultStatus: to.status, MaxBodyBytes: max(to.maxBodyBytes, maxChangeBytes),
	}
	if to.role != "" {
		op.Security = []map[string][]string{{"token": {}}}
		op.Description = strings.TrimSpace(fmt.Sprintf("%s Needs the role %s.", to.details, to.role))
	}
	return op
}

// serve adds an operation whose input huma reads and checks against its schema.
func serve[In, Out any](r *router, to route, handle func(context.Context, *In) (Out, error)) {
	type answer struct{ Body encoded[Out] }
	op := r.operation(to)
	if _, hasBody := reflect.TypeFor[In]().FieldByName("Body"); !hasBody && op.Method != http.MethodGet {
		op.Middlewares = huma.Middlewares{refuseFields}
	}
	if to.maxBodyBytes > maxChangeBytes {
		op.BodyReadTimeout, op.Middlewares = -1, huma.Middlewares{takeUpload}
	}
	if op.Method != http.MethodGet && !to.namesVersion {
		op.Parameters, op.Middlewares = []*huma.Param{writeIDParameter}, append(op.Middlewares, readWriteID)
	}
	huma.Register(r.api, op, func(ctx context.Context, in *In) (*answer, error) {
		var out Out
		err := r.run(ctx, to, in, func(ctx context.Context) (err error) {
			out, err = handle(ctx, in)
			return err
		})
		if err != nil {
			p := explain(err)
			return nil, huma.ErrorWithHeaders(p, p.headers())
		}
		body, err := json.Marshal(out, leniently)
		if err != nil {
			return nil, unwritable(err)
		}
		return &answer{body}, nil
	})
}

// serveLarge is serve for a body that its handler checks, and that is too large to be decoded twice.
func serveLarge[In, Out any](r *router, to route, meaning string, handle func(context.Context, *In) (Out, error)) {
	to.hasOwnDeadline = true
	status := cmp.Or(to.status, http.StatusOK)
	form := shape{body: *new(In), answers: map[int]answer{status: {meaning: meaning, body: *new(Out)}}}
	if to.writes() {
		form.parameters = []*huma.Param{writeIDParameter}
	}
	r.serveRaw(to, form, func(w http.ResponseWriter, request *http.Request) {
		var in In
		var out Out
		ctx, wrong := request.Context(), readJSON(w, request, to.maxBodyBytes, &in)
		if wrong == nil && to.writes() {
			ctx, wrong = withWriteID(ctx, request.Header)
		}
		if wrong != nil {
			writeProblem(w, wrong)
			return
		}
		ctx, cancel := context.WithTimeout(ctx, answerWithin) // only now, since the body may have taken longer
		defer cancel()
		err := r.run(ctx, to, &in, func(ctx context.Context) (err error) {
			out, err = handle(ctx, &in)
			return err
		})
		if err != nil {
			writeProblem(w, explain(err))
			return
		}
		writeJSON(w, status, jsonHeader, out)
	})
}

// refuseFields guards a write that reads no body. Otherwise {"vote":"no"} would be a vote for.
func refuseFields(ctx huma.Context, next func(huma.Context)) {
	if request, w := humago.Unwrap(ctx); request.ContentLength != 0 {
		if wrong := readJSON(w, request, maxOrderBytes, new(struct{})); wrong != nil && wrong != errNoBody {
			writeProblem(w, wrong)
			return
		}
	}
	next(ctx)
}

// A shape describes an operation that reads and writes for itself.
type shape struct {
	body       any
	parameters []*huma.Param
	answers    map[int]answer
}

type answer struct {
	meaning, contentType string // by default JSON
	body                 any
}

// serveRaw adds an operation that streams, or can't afford huma's checks.
func (r *router) serveRaw(to route, form shape, handle http.HandlerFunc) {
	content := func(contentType string, body any) map[string]*huma.MediaType {
		media := &huma.MediaType{}
		if body != nil {
			media.Schema = r.api.OpenAPI().Components.Schemas.Schema(reflect.TypeOf(body), true, "")
		}
		if contentType == "" {
			contentType = "application/json"
		}
		return map[string]*huma.MediaType{contentType: media}
	}
	op := r.operation(to)
	op.Parameters = form.parameters
	if form.body != nil {
		op.RequestBody = &huma.RequestBody{Required: true, Content: content("", form.body)}
	}
	op.Responses = map[string]*huma.Response{"default": {Description: "Error", Content: content(problemContent, problem{})}}
	for _, status := range slices.Sorted(maps.Keys(form.answers)) {
		a := form.answers[status]
		op.Responses[strconv.Itoa(status)] = &huma.Response{Description: a.meaning, Content: content(a.contentType, a.body)}
	}
	r.api.OpenAPI().AddOperation(&op)
	r.HandleFunc(to.pattern, handle)
}

// unknown answers what no route does.
func (r *router) unknown(w http.ResponseWriter, request *http.Request) {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPut, http.MethodDelete} {
		other := *request
		other.Method = method
		if _, pattern := r.mux.Handler(&other); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if allowed == nil {
		writeProblem(w, notFound.say("there is nothing at %.100q: /docs lists the operations", request.URL.Path))
		return
	}
	p := malformed.say("use %s here, not %.20s", strings.Join(allowed, " or "), request.Method)
	p.Status, p.Title = http.StatusMethodNotAllowed, http.StatusText(http.StatusMethodNotAllowed)
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	writeProblem(w, p)
}
