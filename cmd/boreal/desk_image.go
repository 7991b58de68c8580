package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// addImageFlags lets a command say what would make a picture useful.
func addImageFlags(cmd *cobra.Command, image *client.Image) {
	degrees := func(into **float64) func(string) error {
		return func(text string) error {
			deg, err := strconv.ParseFloat(text, 64)
			if err != nil || !(math.Abs(deg) <= 90) {
				return errors.New("give a number of degrees, up to 90")
			}
			*into = &deg
			return nil
		}
	}
	flags := cmd.Flags()
	flags.StringVar((*string)(&image.Sensor), "sensor", "", "optical or radar (default either)")
	flags.Func("min-sun", "the sun's least elevation for an optical image, in `degrees` (default 10)", degrees(&image.MinSunDeg))
	flags.Func("max-off-nadir", "the widest angle from straight down, in `degrees` (default 45)", degrees(&image.MaxOffNadirDeg))
	flags.StringVar((*string)(&image.Prefer), "prefer", "", "earliest, best_angle or steepest (default earliest)")
	offerWords(cmd, "sensor", "optical", "radar")
	offerWords(cmd, "prefer", "earliest", "best_angle", "steepest")
}

func showDegrees(deg float64) string { return fmt.Sprintf("%.1f°", deg) }

func showView(view client.View) string {
	return fmt.Sprintf("%s off nadir, sun at %s", showDegrees(view.OffNadirDeg), showDegrees(view.SunElevationDeg))
}
