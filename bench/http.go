package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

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
	head := "POST /v1/orders HTTP/1.1\r\nHost: " + address + "\r\nAuthorization: Bearer " + token + "\r\nContent-Type: application/json\r\n"
	rest := `"not_after":"` + notAfter.Format(time.RFC3339) + `","duration_s":1,"energy_j":1,"storage_mb":1,"acknowledge":"now"}`
	var body, request []byte
	var reply bytes.Buffer
	return func(_ context.Context, id string, satellite int) (grant, error) {
		body = fmt.Appendf(body[:0], `{"id":"%s","satellite":%d,%s`, id, satellite, rest)
		request = fmt.Appendf(request[:0], "%sContent-Length: %d\r\n\r\n%s", head, len(body), body)
		conn.SetDeadline(time.Now().Add(stragglerTimeout))
		if _, err := conn.Write(request); err != nil {
			return grant{}, err
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			return grant{}, err
		}
		reply.Reset()
		if _, err := reply.ReadFrom(response.Body); err != nil {
			return grant{}, err
		}
		if response.Close {
			forget()
			conn.Close()
			if err := dial(); err != nil {
				return grant{}, err
			}
		}
		return parseAnswer(response.StatusCode, reply.Bytes())
	}, nil
}

func parseAnswer(status int, body []byte) (grant, error) {
	switch status {
	case http.StatusConflict:
		return grant{}, errRefused
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return grant{}, errTurnedAway
	}
	var order struct {
		ID        string        `json:"id"`
		Satellite *int          `json:"satellite"`
		Window    client.Window `json:"window"`
	}
	if status != http.StatusCreated || json.Unmarshal(body, &order) != nil || order.Satellite == nil {
		return grant{}, fmt.Errorf("the answer is %d %s", status, body)
	}
	return grant{ID: order.ID, Satellite: *order.Satellite, Start: order.Window.Start.Unix(), End: order.Window.End.Unix()}, nil
}
