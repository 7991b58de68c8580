// Package trials holds the tests that break a small Accord of real processes in
// one chosen way each, and judge it only by its API and its satellites' own logs.
// Drills break one at random and under load; a trial aims at a single weak moment.
//
// The trials that wait for several passes, or take much processor time, run only with BOREAL_LONG=1.
package trials
