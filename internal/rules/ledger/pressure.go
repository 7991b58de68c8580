package ledger

import (
	"os"
	"strconv"
)

func env(name string, v int64) int64 {
	if s := os.Getenv(name); s != "" {
		v, _ = strconv.ParseInt(s, 10, 64)
	}
	return v
}

var (
	hurriedCredit = env("CREDIT", 16)
	streamTimes   = uint64(env("TIMES", 3))
	streamOrders  = uint64(env("ORDERS", 12))
	streamS       = env("SECS", 30)
)

type traffic struct {
	now        int64
	orders     uint64
	satellites uint64
}

func (p *Pressure) concentrated(t traffic) bool {
	return p.GetStreamOrders()*t.satellites >= streamTimes*(t.orders-p.GetStreamAfter())
}

func (p *Pressure) high(t traffic) bool {
	return p.GetCredit() > 0 || p.GetStreamOrders() >= streamOrders && t.now >= p.StreamSince+streamS && p.concentrated(t)
}

func (p *Pressure) noteLong(t traffic) {
	p.Credit = max(p.Credit-1, 0)
	if p.StreamOrders == 0 || !p.concentrated(t) {
		p.StreamSince, p.StreamAfter, p.StreamOrders = t.now, t.orders, 0
	}
	p.StreamOrders++
}
