package lint

import (
	"regexp"
	"strings"
	"testing"
)

func TestEveryBubbleSurvivesTheRaceDetector(t *testing.T) {
	bare := regexp.MustCompile(`synctest\.Test\(`)
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		if strings.HasSuffix(name, "_test.go") && bare.Match(text) {
			t.Errorf("%s must call bubble.Test, or the race detector can crash", name)
		}
	})
}
