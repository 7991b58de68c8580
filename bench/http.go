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

// httpSender posts orders on one kept-alive connection. It writes its requests
// by hand, so that the load costs less than the server that it measures.
func httpSender(ctx context.Context, address, token string) (sender, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	reader := bufio.NewReader(conn)
	head := " HTTP/1.1\r\nHost: " + address + "\r\nAuthorization: Bearer " + token + "\r\nContent-Type: application/json\r\n"
	rest := `"not_after":"` + notAfter.Format(time.RFC3339) + `","duration_s":1,"energy_j":1,"storage_mb":1,"acknowledge":"now"}`
	var body, request []byte
	var reply bytes.Buffer
	return func(_ context.Context, orders []grant) ([]grant, error) {
		path, before, after := "/v1/orders", "", ""
		if len(orders) > 1 {
			path, before, after = "/v1/batches", `{"orders":[`, "]}"
		}
		body = append(body[:0], before...)
		for _, o := range orders {
			body = fmt.Appendf(body, `{"id":"%s","satellite":%d,%s,`, o.ID, o.Satellite, rest)
		}
		body = append(body[:len(body)-1], after...)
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
		return parseAnswers(response.StatusCode, reply.Bytes())
	}, nil
}

type result struct {
	Status int `json:"status"`
	Order  struct {
		ID        string        `json:"id"`
		Satellite *int          `json:"satellite"`
		Window    client.Window `json:"window"`
	} `json:"order"`
}

func parseAnswers(status int, body []byte) (grants []grant, err error) {
	batch := struct {
		Results []result `json:"results"`
	}{[]result{{Status: status}}}
	switch status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return nil, errTurnedAway
	case http.StatusOK:
		err = json.Unmarshal(body, &batch)
	case http.StatusCreated:
		err = json.Unmarshal(body, &batch.Results[0].Order)
	}
	for _, r := range batch.Results {
		switch o := r.Order; {
		case err == nil && r.Status == http.StatusConflict:
			grants = append(grants, grant{})
		case err == nil && r.Status == http.StatusCreated && o.Satellite != nil:
			grants = append(grants, grant{ID: o.ID, Satellite: *o.Satellite, Start: o.Window.Start.Unix(), End: o.Window.End.Unix()})
		default:
			return nil, fmt.Errorf("the answer is %d %.1000s", status, body)
		}
	}
	return grants, nil
}
