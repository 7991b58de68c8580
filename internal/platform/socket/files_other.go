//go:build !unix

package socket

func mostFiles() uint64 { return 0 }
