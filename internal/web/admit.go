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
	"sync/atomic"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
)

// A gate bounds how many requests of one sort are in flight. It turns the rest
// away instead of queueing them: a queue would only make every answer late.
type gate struct {
	sort  string
	limit int64
	// lasting is set for requests that may go on for as long as the client reads.
	lasting              bool
	inFlight, turnedAway atomic.Int64
}

func (g *gate) enter() bool {
	if g.inFlight.Add(1) > g.limit {
		g.leave()
		g.turnedAway.Add(1)
		return false
	}
	return true
}

func (g *gate) leave() { g.inFlight.Add(-1) }

// Each sort of request has its own gate. So readers can't crowd out orders, and callers with
// unknown tokens can't crowd out anyone.
type gates struct {
	orderGate, batchGate, plainGate, listGate, changeGate, watchGate, backupGate, strangerGate *gate

	all []*gate
}

func newGates() (g gates) {
	add := func(sort string, limit int64) *gate {
		g.all = append(g.all, &gate{sort: sort, limit: limit})
		return g.all[len(g.all)-1]
	}
	g.orderGate, g.batchGate, g.plainGate, g.listGate = add("order", 8192), add("batch", 32), add("plain", 2048), add("list", 16)
	g.watchGate, g.backupGate, g.strangerGate = add("watch", 256), add("backup", 1), add("stranger", 64)
	g.changeGate = add("change", 16)
	g.watchGate.lasting, g.backupGate.lasting = true, true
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
		who, wrong := s.authenticate(r)
		if wrong == nil {
			welcome(w, r, s.kept, who.Name, func() bool { return s.revoked(who) })
		}
		switch {
		case wrong != nil:
		case who.Role < needed:
			wrong = forbidden.say("this needs the role %s, and the token %s has only %s", to.role, who.Name, roles[who.Role])
		case !through.enter():
			wrong = errOverloaded
		}
		if wrong != nil {
			writeProblem(w, wrong)
			return
		}
		defer through.leave()

		if leader := s.node.Replica().Status().Leader; leader >= 0 && leader != s.node.Endpoint().Self().Index {
			if api := s.node.Rosters().Charter().Nations[s.nation].Replicas[leader].API; api != "" {
				w.Header()[client.LeaderHeader] = []string{api}
			}
		}
		ctx := context.WithValue(r.Context(), callerKey{}, who)
		if !through.lasting && !to.hasOwnDeadline {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, answerWithin)
			defer cancel()
		}
		if sent := r.Header[client.TimeHeader]; sent != nil {
			unix, err := strconv.ParseInt(sent[0], 10, 40)
			if err != nil {
				writeProblem(w, invalid.about(client.TimeHeader, "give whole Unix seconds, or leave the header out"))
				return
			}
			s.node.CheckTime(ctx, time.Unix(unix, 0))
		}
		if to.role == client.Read && !to.skipsTouchCheck {
			if err := s.checkInTouch(ctx); err != nil {
				writeProblem(w, explain(err))
				return
			}
		}
		handle(w, r.WithContext(ctx))
	}
}

// trustTokensFor is how long a replica that has lost its majority goes by the tokens that it knows.
// It outlasts several elections.
const trustTokensFor = 10 * time.Second

// checkInTouch bounds how long a revoked token can read what needs no barrier, such as partners' orders.
func (s *server) checkInTouch(ctx context.Context) error {
	if s.node.ConfirmedWithin(trustTokensFor) {
		return s.stillLive(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	return s.catchUp(ctx)
}

// A caller is the token that a request was admitted with.
type caller struct {
	*ledger.Token
	secret string
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

var roles = []client.Role{ledger.Token_READ: client.Read, ledger.Token_TASK: client.Task, ledger.Token_ADMINISTER: client.Administer}

func rank(role client.Role) ledger.Token_Role { return ledger.Token_Role(slices.Index(roles, role)) }

func bootstrapToken(secret string) *ledger.Token {
	if secret = strings.TrimSpace(secret); secret == "" {
		return nil
	}
	return ledger.BootstrapToken(secret)
}

// authenticate goes by what this replica knows, which costs no round trip. A
// revocation that it has not heard of yet is caught later: by the ledger for a
// write, and for a read after the barrier, or by checkInTouch.
func (s *server) authenticate(r *http.Request) (caller, *problem) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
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
		if !s.strangerGate.enter() {
			return caller{}, errOverloaded
		}
		defer s.strangerGate.leave()
		ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
		defer cancel()
		if err := s.node.Barrier(ctx); err != nil {
			return caller{}, explain(err)
		}
		token = s.node.Token(secret)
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
