package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
)

func (s *server) mountAdministration(r *router) {
	s.mountRecovery(r)
	s.mountKeepers(r)
	serve(r, route{pattern: "GET /v1/whoami", id: "whoami", role: client.Read, tag: "administration",
		summary: "Describe the caller's token"},
		func(ctx context.Context, _ *struct{}) (client.Token, error) {
			return viewToken(callerOf(ctx).Token), s.catchUp(ctx)
		})
	serve(r, route{pattern: "GET /v1/tokens", id: "list-tokens", role: client.Administer, tag: "administration",
		summary: "List the tokens"}, s.listTokens)
	serve(r, route{pattern: "POST /v1/tokens", id: "create-token", role: client.Administer, tag: "administration", status: http.StatusCreated,
		summary: "Make a token", details: "Its secret is in the answer, and nowhere else."}, s.createToken)
	serve(r, route{pattern: "DELETE /v1/tokens/{name}", id: "revoke-token", role: client.Administer, tag: "administration",
		summary: "Revoke a token"}, s.revokeToken)
	serve(r, route{pattern: "GET /v1/audit", id: "audit", role: client.Read, gate: s.listGate, tag: "administration",
		summary: "List who ordered, cancelled, lent and voted", details: "Newest first."}, s.audit)
	serve(r, route{pattern: "POST /v1/time", id: "set-time", role: client.Administer, tag: "administration",
		summary: "Make the nation go by its replicas' clocks again",
		details: "Mend the clocks first. Going back cancels the acknowledged orders that were granted at a later time."}, s.setTime)
	s.mountVerification(r)
	r.serveRaw(route{pattern: "GET /v1/backup", id: "backup", role: client.Administer, gate: s.backupGate, tag: "administration",
		summary: "Download a backup", details: "It holds every write that was answered before the request, with the orders' targets."},
		shape{parameters: []*huma.Param{
			{Name: client.BackupHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString}, Description: "A random name, of the same form as an order's id, so that a download that breaks off can be resumed"},
			{Name: client.BackupOffsetHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeInteger}, Description: "Send that backup from this byte on. Only the same replica can, within two minutes; otherwise the answer is 404"},
		}, answers: map[int]answer{http.StatusOK: {meaning: "The backup", contentType: "application/octet-stream"}}}, s.backup)
}

func (s *server) setTime(ctx context.Context, in *struct{ Body client.TimeSetting }) (client.Status, error) {
	if err := s.node.SetTime(ctx, seconds(in.Body.Now), in.Body.Reason, callerOf(ctx).Name); err != nil {
		return client.Status{}, err
	}
	return s.viewStatus(), nil
}

func viewToken(t *access.Token) client.Token {
	return client.Token{Name: access.Shown(t.Name), Role: roles[t.Role], Created: moment(t.Created), Revoked: t.Revoked,
		CancelAny: t.Role >= access.Token_TASK && !t.CancelsOnlyOwn, Urgent: t.Role >= access.Token_TASK && !t.RoutineOnly}
}

func (s *server) listTokens(ctx context.Context, _ *struct{}) (page client.Page[client.Token], err error) {
	err = s.read(ctx, func(l *ledger.Ledger) {
		for _, token := range l.Access().Tokens() {
			page.Items = append(page.Items, viewToken(token))
		}
	})
	slices.SortFunc(page.Items, func(a, b client.Token) int { return strings.Compare(a.Name, b.Name) })
	return page, err
}

func (s *server) createToken(ctx context.Context, in *struct{ Body client.TokenRequest }) (client.Token, error) {
	name := in.Body.Name
	if wrong := checkName("name", name); wrong != nil {
		return client.Token{}, wrong
	}
	if in.Body.CancelAny && in.Body.Role == client.Read {
		return client.Token{}, invalid.about("cancel_any", "it needs the role task")
	} else if in.Body.Urgent && in.Body.Role == client.Read {
		return client.Token{}, invalid.about("urgent", "it needs the role task")
	}
	// The secret has 130 random bits, so a slow hash would add nothing.
	secret := "boreal_" + rand.Text()
	hash := sha256.Sum256([]byte(secret))
	err := ledger.ErrConflict
	if name != access.Bootstrap {
		token := &access.Token{Name: name, Role: rank(in.Body.Role), Hash: hash[:], CancelsOnlyOwn: in.Body.Role == client.Task && !in.Body.CancelAny}
		token.RoutineOnly = in.Body.Role == client.Task && !in.Body.Urgent
		_, err = s.do(ctx, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: token}})
	}
	made := s.node.Token(secret) // nil if another copy of the request made the token, with another secret
	if errors.Is(err, ledger.ErrConflict) || err == nil && made == nil {
		return client.Token{}, conflict.about("name", "there is or was a token called %s; choose another name", name)
	} else if err != nil {
		return client.Token{}, err
	}
	if s.node.Halted() { // desks need it to read their orders, since a restore revokes every token
		provisional := halted.say("the token works on these disks and in their new life, but a halted nation can't confirm it: it is lost if newer disks are put back")
		provisional.ProvisionalSecret = secret
		return client.Token{}, provisional
	}
	view := viewToken(made)
	view.Secret = secret
	return view, nil
}

func (s *server) revokeToken(ctx context.Context, in *struct {
	Name string `path:"name"`
}) (client.Token, error) {
	if in.Name == access.Bootstrap {
		return s.revokeBootstrap(ctx)
	}
	if wrong := checkName("name", in.Name); wrong != nil {
		return client.Token{}, wrong
	}
	if _, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_RevokeToken{RevokeToken: in.Name}}); err != nil {
		return client.Token{}, err
	}
	return s.viewTokenCalled(in.Name)
}

// revokeBootstrap revokes the token that this replica was started with.
func (s *server) revokeBootstrap(ctx context.Context) (client.Token, error) {
	if s.bootstrap == nil {
		return client.Token{}, notFound.say("this replica was started without a bootstrap token; if another has one, ask that")
	}
	if callerOf(ctx).Token == s.bootstrap {
		return client.Token{}, conflict.say("the nation might be left with no administrator: make a token with the role administer, and revoke this one with that")
	}
	revoked := &access.Token{Name: s.bootstrap.Name, Role: s.bootstrap.Role, Hash: s.bootstrap.Hash, Revoked: true}
	if _, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_AddToken{AddToken: revoked}}); err != nil {
		return client.Token{}, err
	}
	return s.viewTokenCalled(revoked.Name)
}

func (s *server) viewTokenCalled(name string) (view client.Token, _ error) {
	err := s.peek(func(l *ledger.Ledger) {
		for _, token := range l.Access().Tokens() {
			if token.Name == name {
				view = viewToken(token)
			}
		}
	})
	return view, err
}

// audit merges the ledger's acts with its lines about orders, newest first. The cursor has a
// number for each of the two lists, and the next page starts just below those.
func (s *server) audit(ctx context.Context, q *PageQuery) (page client.Page[client.Act], err error) {
	var actAfter, orderAfter uint64
	if wrong := q.place(&actAfter, &orderAfter); wrong != nil {
		return page, wrong
	}
	err = s.browse(ctx, func(archive ledger.Archive) error {
		nextAct, stopActs := iter.Pull(archive.Acts(actAfter))
		defer stopActs()
		nextOrder, stopOrders := iter.Pull(archive.Submissions(orderAfter))
		defer stopOrders()
		act, _ := nextAct()
		order, _ := nextOrder()
		if act != nil && act.Number == actAfter {
			act, _ = nextAct()
		}
		if order != nil && order.Number == orderAfter {
			order, _ = nextOrder()
		}
		for act != nil || order != nil {
			switch {
			case len(page.Items) == q.Limit:
				page.Next = cursorAt(act.GetNumber()+1, order.GetNumber()+1)
				return nil
			case act != nil && act.AfterOrder >= order.GetNumber():
				page.Items = append(page.Items, viewAct(act))
				act, _ = nextAct()
			default:
				page.Items = append(page.Items, viewAct(order))
				order, _ = nextOrder()
			}
		}
		return nil
	})
	return page, err
}

func viewAct(act *ledger.Act) client.Act {
	return client.Act{At: moment(act.At), By: act.By, Action: act.Kind, Detail: act.What}
}

// caughtUpOrSays is catchUp for a request that has no deadline of its own. If it fails, it answers.
func (s *server) caughtUpOrSays(w http.ResponseWriter, r *http.Request) bool {
	ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
	defer cancel()
	err := s.catchUp(ctx)
	if err != nil {
		writeProblem(w, explain(err))
	}
	return err == nil
}

func (s *server) backup(w http.ResponseWriter, r *http.Request) {
	ctx, name := r.Context(), r.Header.Get(client.BackupHeader)
	offset, err := strconv.ParseUint(cmp.Or(r.Header.Get(client.BackupOffsetHeader), "0"), 10, 63)
	if err != nil {
		writeProblem(w, invalid.about(client.BackupOffsetHeader, "give a whole number of bytes"))
		return
	} else if wrong := checkName(client.BackupHeader, name); wrong != nil && (name != "" || offset > 0) {
		writeProblem(w, wrong)
		return
	} else if !s.caughtUpOrSays(w, r) {
		return
	}
	if offset == 0 {
		node.AwaitKnownSafe(ctx, s.node)
	}
	streamAs(w, "application/octet-stream")
	to := checked{stream{w}, func() error { return s.stillLive(ctx) }}
	if name == "" {
		err = s.node.Replica().Backup(ctx, to)
	} else {
		w.Header().Set(client.BackupHeader, name)
		err = s.node.Replica().ResumableBackup(ctx, name, int64(offset), to)
	}
	if errors.Is(err, replica.ErrBackupGone) {
		writeProblem(w, notFound.say("%s: begin another", err))
		return
	} else if err != nil {
		s.log.Warn("a backup broke off", "error", err)
		panic(http.ErrAbortHandler) // so that the client can't take half of one for a whole
	}
	s.log.Info("a backup was taken", "by", access.Shown(callerOf(ctx).Name))
}

// A checked writer takes no more once its check fails.
type checked struct {
	io.Writer
	check func() error
}

func (c checked) Write(data []byte) (int, error) {
	if err := c.check(); err != nil {
		return 0, err
	}
	return c.Writer.Write(data)
}

// A stream is an answer of any length, to a client that keeps reading.
type stream struct{ http.ResponseWriter }

func (s stream) Write(data []byte) (int, error) {
	if err := http.NewResponseController(s.ResponseWriter).SetWriteDeadline(time.Now().Add(writeWithin)); err != nil {
		return 0, err
	}
	return s.ResponseWriter.Write(data)
}
