package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// stragglerTimeout fails a run whose server has stopped answering.
const stragglerTimeout = time.Minute

// httpSender posts orders on one connection, and dials again if the server won't keep it.
// It writes its requests by hand, so that the load costs less than the server that it measures.
func httpSender(ctx context.Context, address, token string) (sender, error) {
	var conn net.Conn
	var forget func() bool
	reader := bufio.NewReader(nil)
	dial := func() error {
		fresh, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		conn, forget = fresh, context.AfterFunc(ctx, func() { fresh.Close() })
		reader.Reset(conn)
		return nil
	}
	if err := dial(); err != nil {
		return nil, err
	}
	head := " HTTP/1.1\r\nHost: " + address + "\r\nAuthorization: Bearer " + token + "\r\nContent-Type: application/json\r\n"
	rest := `"not_after":"` + notAfter.Format(time.RFC3339) + `","duration_s":1,"energy_j":1,"storage_mb":1,"acknowledge":"now"}`
	var body, request []byte
	var reply bytes.Buffer
	return func(_ context.Context, orders []grant) ([]grant, error) {
		path, opening, closing := "/v1/orders", "", ""
		if len(orders) > 1 {
			path, opening, closing = "/v1/batches", `{"orders":[`, "]}"
		}
		body = append(body[:0], opening...)
		for _, o := range orders {
			body = fmt.Appendf(body, `{"id":"%s","satellite":%d,%s,`, o.ID, o.Satellite, rest)
		}
		body = append(body[:len(body)-1], closing...)
		request = fmt.Appendf(request[:0], "POST %s%sContent-Length: %d\r\n\r\n%s", path, head, len(body), body)
		conn.SetDeadline(time.Now().Add(stragglerTimeout))
		if _, err := conn.Write(request); err != nil {
			return nil, err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return nil, err
		}
		reply.Reset()
		if _, err := reply.ReadFrom(response.Body); err != nil {
			return nil, err
		}
		if response.Close {
			forget()
			conn.Close()
			if err := dial(); err != nil {
				return nil, err
			}
		}
		return parseAnswer(response.StatusCode, reply.Bytes())
	}, nil
}

// A result is as much of a client.Result as is checked.
type result struct {
	Status int `json:"status"`
	Order  struct {
		ID        string        `json:"id"`
		Satellite int           `json:"satellite"`
		Window    client.Window `json:"window"`
	} `json:"order"`
}

func parseAnswer(status int, body []byte) (answers []grant, err error) {
	var batch struct {
		Results []result `json:"results"`
	}
	switch status {
	case http.StatusTooManyRequests:
		return nil, errTurnedAway
	case http.StatusServiceUnavailable:
		return nil, errUnavailable
	case http.StatusOK:
		err = json.Unmarshal(body, &batch)
	default:
		batch.Results = []result{{Status: status}}
		err = json.Unmarshal(body, &batch.Results[0].Order)
	}
	for _, r := range batch.Results {
		g := grant{ID: r.Order.ID, Satellite: r.Order.Satellite}
		if r.Status == http.StatusCreated {
			g.Start, g.End = r.Order.Window.Start.Unix(), r.Order.Window.End.Unix()
		} else if r.Status != http.StatusConflict {
			return nil, fmt.Errorf("an answer is %d, in %.1000s", r.Status, body)
		}
		answers = append(answers, g)
	}
	return answers, err
}
