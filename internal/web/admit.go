package web

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
)

// A gate limits how many requests of one sort are in flight, and so the memory that they hold. Even a
// full gate admits a token that holds less than an equal share, so that no token can shut out another.
// With n tokens, that can overfill it to about ln n times its limit.
type gate struct {
	name  string
	limit int64
	// streaming is set for requests that may go on for as long as the client reads.
	streaming            bool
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
	if g.inFlight.Load() >= g.limit && held >= g.limit/tokens {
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
	orderGate, batchGate, cancelGate, plainGate, listGate, watchGate, backupGate, unknownTokenGate *gate
	// areaGate is narrow, because cutting a tangled area into scenes can take most of a second.
	areaGate   *gate
	exportGate *gate

	all []*gate
}

func newGates() (g gates) {
	add := func(name string, limit int64) *gate {
		g.all = append(g.all, &gate{name: name, limit: limit, held: map[string]int64{}})
		return g.all[len(g.all)-1]
	}
	g.orderGate, g.batchGate, g.plainGate, g.listGate = add("order", 8192), add("batch", 32), add("plain", 2048), add("list", 16)
	g.watchGate, g.backupGate, g.unknownTokenGate = add("watch", 256), add("backup", 1), add("stranger", 64)
	g.cancelGate, g.areaGate, g.exportGate = add("cancel", 4096), add("area", 4), add("export", 2)
	g.watchGate.streaming, g.backupGate.streaming, g.exportGate.streaming = true, true, true
	return g
}

var errOverloaded = overloaded.say("this replica has too many requests like this, and has done nothing with this one; send it again after Retry-After")

// admit wraps a handler in its route's checks: the token, the role and the gate. A request that
// fails one is answered before its body is read.
func (s *server) admit(to route, handle http.HandlerFunc) http.HandlerFunc {
	if to.role == "" {
		return handle
	}
	through, needed := cmp.Or(to.gate, s.plainGate), ledgerRole(to.role)
	return func(w http.ResponseWriter, r *http.Request) {
		who, wrong := s.authenticate(r)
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

		if leader := s.node.Replica().Status().Leader; leader >= 0 && s.leaderHints[leader] != nil {
			w.Header()[client.LeaderHeader] = s.leaderHints[leader]
		}
		ctx := context.WithValue(r.Context(), callerKey{}, who)
		if !through.streaming && !to.hasOwnDeadline {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, answerWithin)
			defer cancel()
		}
		handle(w, r.WithContext(ctx))
	}
}

// A caller is the token that a request was admitted with.
type caller struct {
	*ledger.Token
	secret string
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

var roles = []client.Role{ledger.Token_READ: client.Read, ledger.Token_TASK: client.Task, ledger.Token_ADMINISTER: client.Administer}

func ledgerRole(role client.Role) ledger.Token_Role {
	return ledger.Token_Role(slices.Index(roles, role))
}

// bootstrapName is what the audit trail calls the token that is not in the ledger.
const bootstrapName = "bootstrap"

func bootstrapToken(secret string) *ledger.Token {
	if secret = strings.TrimSpace(secret); secret == "" {
		return nil
	}
	hash := sha256.Sum256([]byte(secret))
	return &ledger.Token{Name: bootstrapName, Role: ledger.Token_ADMINISTER, Hash: hash[:]}
}

// authenticate goes by what this replica knows, which costs no round trip. A
// revocation that it has not heard of yet is caught later: by the ledger for a
// write, and after the barrier for a read.
func (s *server) authenticate(r *http.Request) (caller, *problem) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") || secret == "" {
		return caller{}, unauthorized.say(`send a token of this nation's, as "Authorization: Bearer TOKEN"`)
	}
	if hash := sha256.Sum256([]byte(secret)); subtle.ConstantTimeCompare(hash[:], s.bootstrap.GetHash()) == 1 {
		return caller{s.bootstrap, secret}, nil
	}
	token := s.node.Token(secret)
	if token == nil {
		// It may have been made a moment ago, at another replica.
		if !s.unknownTokenGate.enter("") {
			return caller{}, errOverloaded
		}
		defer s.unknownTokenGate.leave("")
		ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
		defer cancel()
		if err := s.node.Barrier(ctx); err != nil {
			return caller{}, toProblem(err)
		}
		token = s.node.Token(secret)
	}
	switch {
	case token == nil:
		return caller{}, unauthorized.say("that is not a token of %s's: each nation has its own, and a restore voids all but the bootstrap token", s.charter().Nations[s.nation].Name)
	case token.Revoked:
		return caller{}, errRevokedToken
	}
	return caller{token, secret}, nil
}

var errRevokedToken = unauthorized.say("that token is revoked: ask an administrator for a new one")

// checkNotRevoked checks a request's token again, against what the replica knows by now.
func (s *server) checkNotRevoked(ctx context.Context) error {
	if s.node.Token(callerOf(ctx).secret).GetRevoked() {
		return errRevokedToken
	}
	return nil
}
