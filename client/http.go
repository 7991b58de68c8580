package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

var jsonContent = []string{"application/json"}

// roundTrip sends a request, and once more if the replica asks for proof of keys.
func (c *Client) roundTrip(ctx context.Context, to *replica, call call, payload []byte) (*http.Response, error) {
	response, err := c.send(ctx, to, call, payload, "")
	if err != nil || c.config.NationKey == nil || response.Header[KeyChallengeHeader] == nil {
		return response, err
	}
	if _, err := readAnswer(response); err != nil {
		return nil, err
	}
	return c.send(ctx, to, call, payload, ProveKeys(response.Header.Get(KeyChallengeHeader), c.config.NationKey))
}

func (c *Client) send(ctx context.Context, to *replica, call call, payload []byte, keyProof string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, call.method, to.base+call.path, bytes.NewReader(payload))
	if err != nil {
		return nil, err
	}
	request.Header["Authorization"] = c.authorization
	request.Header["User-Agent"] = nil
	request.Header[TimeHeader] = []string{strconv.FormatInt(time.Now().Unix(), 10)}
	if call.writeID != "" {
		request.Header.Set(WriteHeader, call.writeID)
	}
	maps.Copy(request.Header, call.header)
	if position, resumes := ctx.Value(lastEvent{}).(string); resumes {
		request.Header.Set(LastEventHeader, position)
	}
	if c.config.Timing || ctx.Value(wantsTiming{}) != nil {
		request.Header.Set(TimingHeader, "1")
	}
	if parent, traced := ctx.Value(traceParent{}).(string); traced {
		request.Header.Set("Traceparent", parent)
	}
	if keyProof != "" {
		request.Header.Set(KeyProofHeader, keyProof)
	}
	if payload != nil {
		request.Header["Content-Type"] = jsonContent
	}
	if len(payload) >= longBodyBytes {
		request.Header.Set(ProgressHeader, "1")
	}
	return c.transport.RoundTrip(request)
}

func readAnswer(response *http.Response) ([]byte, error) {
	defer response.Body.Close()
	if size := response.ContentLength; size >= 0 && size <= maxAnswerBytes {
		body := make([]byte, size)
		_, err := io.ReadFull(response.Body, body)
		return body, err
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err == nil && response.Header.Get("Content-Type") == jsonContent[0] && !jsontext.Value(body).IsValid() {
		err = ErrCutShort
	}
	return body, err
}

// problemIn returns the error that a response carries. A 409 that is no
// problem document is a refused order, which is an answer like any other.
func problemIn(response *http.Response, body []byte) error {
	isProblem := strings.HasPrefix(response.Header.Get("Content-Type"), "application/problem+json")
	if response.StatusCode < 300 || response.StatusCode == http.StatusConflict && !isProblem {
		return nil
	}
	problem := new(Problem)
	if !isProblem || json.Unmarshal(body, problem) != nil {
		return &Problem{Status: response.StatusCode, Detail: fmt.Sprintf("%s: %.200s", response.Status, bytes.TrimSpace(body))}
	}
	return problem
}
