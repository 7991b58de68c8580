package web

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger/access"
)

// A gate bounds how many requests of one sort are in flight. It turns the rest
// away instead of queueing them: a queue would only make every answer late.
type gate struct {
	sort  string
	limit int64
	// lasting is set for requests that may go on for as long as the client reads.
	lasting bool
	// shared is set if even a full gate lets in a token that has less than an equal share. n tokens can then fill it to about ln n times its limit.
	shared               bool
	inFlight, turnedAway atomic.Int64

	mu   sync.Mutex
	held map[string]int64 // by token; only those with any
}

func (g *gate) enter(token string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	held, tokens := g.held[token], int64(len(g.held))
	if held == 0 {
		tokens++
	}
	if g.inFlight.Load() >= g.limit && (!g.shared || held >= g.limit/tokens) {
		g.turnedAway.Add(1)
		return false
	}
	g.held[token]++
	g.inFlight.Add(1)
	return true
}

func (g *gate) leave(token string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held[token]--; g.held[token] == 0 {
		delete(g.held, token)
	}
	g.inFlight.Add(-1)
}

// Each sort of request has its own gate. So readers can't crowd out orders, and callers with
// unknown tokens can't crowd out anyone.
type gates struct {
	orderGate, batchGate, plainGate, listGate, changeGate, orbitsGate, areaGate, exportGate, watchGate, backupGate, profileGate, strangerGate *gate

	all []*gate
}

func newGates() (g gates) {
	add := func(sort string, limit int64) *gate {
		g.all = append(g.all, &gate{sort: sort, limit: limit, held: map[string]int64{}})
		return g.all[len(g.all)-1]
	}
	g.orderGate, g.batchGate, g.plainGate, g.listGate = add("order", 8192), add("batch", 32), add("plain", 2048), add("list", 16)
	g.watchGate, g.backupGate, g.strangerGate = add("watch", 256), add("backup", 1), add("stranger", 64)
	g.changeGate, g.orbitsGate, g.areaGate = add("change", 16), add("orbits", 2), add("area", 4)
	g.exportGate, g.profileGate = add("export", 8), add("profile", 4)
	g.profileGate.lasting = true
	g.watchGate.lasting, g.backupGate.lasting, g.exportGate.lasting = true, true, true
	g.orderGate.shared, g.batchGate.shared, g.plainGate.shared, g.listGate.shared, g.watchGate.shared = true, true, true, true, true
	g.areaGate.shared, g.exportGate.shared = true, true
	return g
}

var errOverloaded = overloaded.say("too many requests like this are in flight here; try again in a second, or at another replica")

// admit wraps a handler in its route's checks: the token, the role and the gate. A request that
// fails one is answered before its body is read.
func (s *server) admit(to route, handle http.HandlerFunc) http.HandlerFunc {
	if to.role == "" {
		return handle
	}
	through, needed := cmp.Or(to.gate, s.plainGate), rank(to.role)
	if to.gate == nil && to.role == client.Administer && !strings.HasPrefix(to.pattern, "GET ") {
		through = s.changeGate // its body may be large
	}
	return func(w http.ResponseWriter, r *http.Request) {
		ctx := r.Context()
		if to.timed {
			ctx = startTiming(r)
		}
		who, wrong := s.authenticate(r)
		if wrong == nil {
			welcome(w, r, s.kept, who.Name, func() bool { return s.revoked(who) })
		}
		switch {
		case wrong != nil:
		case who.Role < needed:
			wrong = forbidden.say("this needs the role %s, and the token %s has only %s", to.role, who.Name, roles[who.Role])
		case !through.enter(who.Name):
			wrong = errOverloaded
		}
		if wrong != nil {
			writeProblem(w, wrong)
			return
		}
		defer through.leave(who.Name)

		if leader := s.node.Replica().Status().Leader; leader >= 0 && leader != s.node.Endpoint().Self().Index {
			if api := s.node.Rosters().Charter().Nations[s.nation].Replicas[leader].API; api != "" {
				w.Header()[client.LeaderHeader] = []string{api}
			}
		}
		ctx = context.WithValue(ctx, callerKey{}, who)
		if !through.lasting && !to.hasOwnDeadline {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, answerWithin)
			defer cancel()
		}
		if sent, wrong := clientsClock(r.Header); wrong != nil {
			writeProblem(w, wrong)
			return
		} else if !sent.IsZero() {
			s.node.CheckTime(ctx, sent)
		}
		if to.role == client.Read && !to.skipsTouchCheck {
			if err := s.checkInTouch(ctx); err != nil {
				writeProblem(w, explain(err))
				return
			}
		}
		if to.role == client.Read && !slices.Contains(openRoutes, to.id) {
			if err := s.vouchInHalt(ctx, r.Header, w.Header()); err != nil {
				writeProblem(w, explain(err))
				return
			}
		}
		if to.role == client.Administer {
			if err := s.vouchForAdministrator(ctx, to, r.Header, w.Header()); err != nil {
				writeProblem(w, explain(err))
				return
			}
		}
		handle(w, r.WithContext(ctx))
	}
}

// clientsClock returns the time at which a request says that it was sent, or zero.
func clientsClock(header http.Header) (time.Time, *problem) {
	if sent := header[client.TimeHeader]; sent != nil {
		unix, err := strconv.ParseInt(sent[0], 10, 40)
		if err != nil {
			return time.Time{}, invalid.about(client.TimeHeader, "give whole Unix seconds, or leave the header out")
		}
		return time.Unix(unix, 0), nil
	}
	var sent time.Time
	if date := header["Date"]; date != nil {
		sent, _ = http.ParseTime(date[0]) // the header is not ours, so a bad one refuses nothing
	}
	return sent, nil
}

// A caller is the token that a request was admitted with.
type caller struct {
	*access.Token
	secret string
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

var roles = []client.Role{access.Token_READ: client.Read, access.Token_TASK: client.Task, access.Token_ADMINISTER: client.Administer}

func rank(role client.Role) access.Token_Role { return access.Token_Role(slices.Index(roles, role)) }

func bootstrapToken(secret string) *access.Token {
	if secret = strings.TrimSpace(secret); secret == "" {
		return nil
	}
	return access.BootstrapToken(secret)
}

// authenticate goes by what this replica knows, which costs no round trip. A
// revocation that it has not heard of yet is caught later: by the ledger for a
// write, and for a read after the barrier, or by checkInTouch.
func (s *server) authenticate(r *http.Request) (caller, *problem) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	secret = strings.TrimPrefix(secret, "\uFEFF") // it was read from a file with a byte-order mark
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return caller{}, unauthorized.say(`send a token of this nation's, as "Authorization: Bearer TOKEN"`)
	}
	token := s.node.Token(secret)
	if hash := sha256.Sum256([]byte(secret)); !token.GetRevoked() && subtle.ConstantTimeCompare(hash[:], s.bootstrap.GetHash()) == 1 {
		if rule := s.node.Bootstraps(); rule.Bars(s.bootstrap.Name) {
			return caller{}, unauthorized.say("that secret is from before a restore, and may have been revoked: "+
				"put a new one that begins with %s in --admin-token-file, and restart the replica", rule.Mark)
		}
		return caller{s.bootstrap, secret}, nil
	}
	if token == nil {
		// It may have been made a moment ago, at another replica.
		if !s.strangerGate.enter("") {
			return caller{}, errOverloaded
		}
		defer s.strangerGate.leave("")
		ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
		defer cancel()
		if err := s.node.Barrier(ctx); err != nil {
			return caller{}, explain(err)
		}
		doubted := s.mayBeOld()
		if token = s.node.Token(secret); token == nil && doubted {
			return caller{}, unavailable.say("that token is not known here; but %s", unreadStations)
		}
	}
	switch {
	case token == nil:
		return caller{}, unauthorized.say("that is not a token of %s's: each nation has its own", s.charter.Nations[s.nation].Name)
	case token.Revoked:
		return caller{}, errRevokedToken
	}
	return caller{token, secret}, nil
}

var errRevokedToken = unauthorized.say("that token is revoked: ask an administrator for a new one")

// stillLive checks a request's token again, against what the replica knows by now.
func (s *server) stillLive(ctx context.Context) error {
	if s.revoked(callerOf(ctx)) {
		return errRevokedToken
	}
	return nil
}

func (s *server) revoked(c caller) bool {
	return s.node.Token(c.secret).GetRevoked() || s.node.Bootstraps().Bars(c.GetName())
}
