package controls

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// A Remote is the URL of a panel in another process.
type Remote string

// Do works a control, such as "cut", and returns what the panel did.
func (r Remote) Do(ctx context.Context, control string, request Request) (string, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return "", err
	}
	var answer Answer
	err = r.call(ctx, http.MethodPost, control, body, &answer)
	return answer.Done, err
}

// Status returns how the Accord stands.
func (r Remote) Status(ctx context.Context) (status Status, err error) {
	err = r.call(ctx, http.MethodGet, "status", nil, &status)
	return status, err
}

// Elements returns a file of OMMs that says where every satellite truly is.
func (r Remote) Elements(ctx context.Context) (text json.RawMessage, err error) {
	err = r.call(ctx, http.MethodGet, "elements", nil, &text)
	return text, err
}

func (r Remote) call(ctx context.Context, method, path string, body []byte, into any) error {
	request, err := http.NewRequestWithContext(ctx, method, string(r)+"/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		// The URL is a secret, so leave it out.
		return fmt.Errorf(`the lab doesn't answer (%w); is "boreal up" running?`, withURL.Err)
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	decoder := json.NewDecoder(io.LimitReader(response.Body, 16<<20))
	if response.StatusCode == http.StatusOK {
		return decoder.Decode(into)
	}
	var answer Answer
	if decoder.Decode(&answer) != nil || answer.Error == "" {
		return fmt.Errorf("the lab answered %s", response.Status)
	}
	return errors.New(answer.Error)
}
