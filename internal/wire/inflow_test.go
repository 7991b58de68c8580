package wire

import (
	"net"
	"testing"
	"time"
)

func TestOnlyBulkPutsOffASilenceAndNotForEver(t *testing.T) {
	near, far := net.Pipe()
	defer near.Close()
	conn := gauged{near, new(Inflow)}
	bring := func(bytes int) {
		go far.Write(make([]byte, bytes))
		if _, err := conn.Read(make([]byte, bytes)); err != nil {
			t.Fatal(err)
		}
	}
	before := time.Now().Add(-time.Second)
	if bring(64); !conn.inflow.HeardAt(before).Equal(before) {
		t.Error("a ping counts")
	}
	bring(1500)
	if after, heard := time.Now(), conn.inflow.HeardAt(before); !heard.After(before) || heard.After(after) {
		t.Errorf("a packet that came between %v and %v counts as heard at %v", before, after, heard)
	}
	if later := time.Now().Add(time.Second); !conn.inflow.HeardAt(later).Equal(later) {
		t.Error("a packet counts for more than a later message")
	}
	if longAgo := before.Add(-time.Hour); conn.inflow.HeardAt(longAgo).Sub(longAgo) != crossingAtMost {
		t.Error("a message that never ends holds the line for ever")
	}
}
