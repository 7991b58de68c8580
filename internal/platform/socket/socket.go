// Package socket makes small messages cheap for a process that is mostly asleep.
//
// Go treats every read and write as a system call that may block. So the first one after a
// sleep wakes the runtime's monitor thread, which then polls every 20 µs until the process is
// idle again. That took a fifth of an idle Accord's time. Go's sockets are non-blocking, so
// this package reads and writes them with raw system calls, which the runtime doesn't watch.
//
// It promises connections that behave as the ones they were made from.
//
// It also has the listener that every server uses, which keeps room for those who prove who they
// are, however many strangers call (listener.go).
package socket
