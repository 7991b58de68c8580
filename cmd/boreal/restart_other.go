//go:build !linux

package main

// startOver leaves the replica to stop, and to heal when it is next started.
func startOver() {}

// startInstalled leaves the replica to stop, for its supervisor to start again.
func startInstalled() {}
