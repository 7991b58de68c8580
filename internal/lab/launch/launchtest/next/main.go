// Command next builds a made-up next release of boreal, for a drill's upgrades.
package main

import (
	"log"
	"os"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("give the path of the program to build")
	}
	if err := launchtest.BuildPatched(os.Args[1], launchtest.NextRelease(launchtest.MoreNotice)...); err != nil {
		log.Fatal(err)
	}
}
