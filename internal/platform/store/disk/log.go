package disk

import (
	"context"
	"fmt"
	"log/slog"
)

// A LibraryLog passes Pebble's messages on to slog, with its chatter at the debug level. It has the
// methods that Raft's logger needs too.
type LibraryLog struct{ To *slog.Logger }

func (l LibraryLog) Debug(...any)          {}
func (l LibraryLog) Debugf(string, ...any) {}
func (l LibraryLog) Info(v ...any)         { l.Infof("%s", fmt.Sprint(v...)) }
func (l LibraryLog) Infof(format string, v ...any) {
	if l.To.Enabled(context.Background(), slog.LevelDebug) {
		l.To.Debug(fmt.Sprintf(format, v...))
	}
}
func (l LibraryLog) Warning(v ...any)                 { l.To.Warn(fmt.Sprint(v...)) }
func (l LibraryLog) Warningf(format string, v ...any) { l.To.Warn(fmt.Sprintf(format, v...)) }
func (l LibraryLog) Error(v ...any)                   { l.To.Error(fmt.Sprint(v...)) }
func (l LibraryLog) Errorf(format string, v ...any)   { l.To.Error(fmt.Sprintf(format, v...)) }
func (l LibraryLog) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l LibraryLog) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l LibraryLog) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l LibraryLog) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
