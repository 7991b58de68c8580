package main

import (
	"fmt"
	"os"
	"strings"
)

// A progressBar follows a long job. Each step gives the desk another timeout, and moves a bar if a person is watching.
type progressBar struct {
	desk        *desk
	doing       string
	done, total int
	shown       bool
}

func (d *desk) newProgress(doing string, total int) *progressBar {
	info, err := os.Stderr.Stat()
	p := &progressBar{desk: d, doing: doing, total: total, shown: err == nil && info.Mode()&os.ModeCharDevice != 0 && total > 0}
	p.advance(0)
	return p
}

func (p *progressBar) advance(steps int) {
	const width = 30
	p.desk.patience.Reset(p.desk.timeout)
	if p.done += steps; p.shown {
		fmt.Fprintf(os.Stderr, "\r%s [%-*s] %d of %d", p.doing, width, strings.Repeat("=", width*p.done/p.total), p.done, p.total)
	}
}

// end wipes the bar.
func (p *progressBar) end() {
	if p.shown {
		fmt.Fprint(os.Stderr, "\r\x1b[K")
	}
}
