package web

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
)

type writeIDKey struct{}

var writeIDParameter = &huma.Param{
	Name: client.WriteHeader, In: "header", Schema: &huma.Schema{Type: huma.TypeString},
	Description: "A name for this write, of the same form as an order's id. Requests that share it and their token take effect once at most",
}

// withWriteID returns a context with a request's write id, if it has one, for once to find.
func withWriteID(ctx context.Context, header http.Header) (context.Context, *problem) {
	switch ids := header[client.WriteHeader]; len(ids) {
	case 0:
		return ctx, nil
	case 1:
		return context.WithValue(ctx, writeIDKey{}, ids[0]), checkName(client.WriteHeader, ids[0])
	}
	return nil, invalid.about(client.WriteHeader, "give it only once")
}

// readWriteID is withWriteID for huma.
func readWriteID(ctx huma.Context, next func(huma.Context)) {
	request, w := humago.Unwrap(ctx)
	if marked, wrong := withWriteID(ctx.Context(), request.Header); wrong != nil {
		writeProblem(w, wrong)
	} else {
		next(huma.WithContext(ctx, marked))
	}
}

// ledgersWriteID keeps the ids of different tokens apart.
func ledgersWriteID(ctx context.Context, name string) []byte {
	id := sha256.Sum256([]byte(callerOf(ctx).Name + "\n" + name))
	return id[:]
}

// isLateCopy reports whether a request's write has ended already, so that the ledger will skip its commands.
func (s *server) isLateCopy(ctx context.Context) (bool, error) {
	name, marked := ctx.Value(writeIDKey{}).(string)
	if !marked {
		return false, nil
	}
	err := s.catchUp(ctx)
	return err == nil && s.node.Written(ledgersWriteID(ctx, name)) != nil, err
}

var errAlreadyDone = alreadyDone.say("this write has taken effect, but its answer can't be given again: read how things stand now")

// once runs a handler. If the request has a write id, it gets a final answer only after the ledger has recorded how that write
// ended, so that no copy can take effect later. That includes a write that was refused, or found nothing to change.
func (s *server) once(ctx context.Context, to route, input any, handle func(context.Context) error) error {
	name, marked := ctx.Value(writeIDKey{}).(string)
	if !marked {
		return handle(ctx)
	}
	digest := sha256.New()
	if err := json.MarshalWrite(digest, []any{to.pattern, input}, json.Deterministic(true), leniently); err != nil {
		return malformed.say("the request can't be recorded: %.200s", err)
	}
	write := &access.Write{Id: ledgersWriteID(ctx, name), Digest: digest.Sum(nil)}
	ctx = node.WithWrite(ctx, write)

	end := new(access.Written)
	if err := handle(ctx); err != nil {
		wrong := explain(err)
		if wrong.Status >= http.StatusTooManyRequests {
			return wrong
		}
		end.Refusal, _ = json.Marshal(wrong, leniently)
	}
	ended := s.node.Written(write.Id)
	if ended == nil && end.Refusal == nil && s.node.ReplacedAlone() {
		return nil // a repeat of the change that replaced this replica, which can record nothing any more
	} else if ended == nil {
		_, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_EndWrite{EndWrite: end}})
		if ended = s.node.Written(write.Id); ended == nil { // another copy may have ended it meanwhile
			return cmp.Or(err, node.ErrUnavailable)
		}
	}
	switch {
	case !bytes.Equal(ended.Digest, write.Digest):
		return idReused.about(client.WriteHeader, "%s is the id of a different write, and this one changed nothing", name)
	case len(ended.Refusal) > 0:
		refusal := new(problem)
		if err := json.Unmarshal(ended.Refusal, refusal); err != nil {
			return err
		}
		return refusal
	case len(end.Refusal) > 0:
		return errAlreadyDone
	}
	return nil
}
