//go:build !unix

package socket

func MostFiles() uint64 { return 0 }
