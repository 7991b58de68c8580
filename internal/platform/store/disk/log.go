package disk

import (
	"context"
	"fmt"
	"log/slog"
)

// A Logger passes Pebble's messages on to slog, with its chatter at the debug level. It has the
// methods that Raft's logger needs too.
type Logger struct{ To *slog.Logger }

func (l Logger) Debug(...any)          {}
func (l Logger) Debugf(string, ...any) {}
func (l Logger) Info(v ...any)         { l.Infof("%s", fmt.Sprint(v...)) }
func (l Logger) Infof(format string, v ...any) {
	if l.To.Enabled(context.Background(), slog.LevelDebug) {
		l.To.Debug(fmt.Sprintf(format, v...))
	}
}
func (l Logger) Warning(v ...any)                 { l.To.Warn(fmt.Sprint(v...)) }
func (l Logger) Warningf(format string, v ...any) { l.To.Warn(fmt.Sprintf(format, v...)) }
func (l Logger) Error(v ...any)                   { l.To.Error(fmt.Sprint(v...)) }
func (l Logger) Errorf(format string, v ...any)   { l.To.Error(fmt.Sprintf(format, v...)) }
func (l Logger) Fatal(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l Logger) Fatalf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
func (l Logger) Panic(v ...any)                   { panic(fmt.Sprint(v...)) }
func (l Logger) Panicf(format string, v ...any)   { panic(fmt.Sprintf(format, v...)) }
