package main

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/pflag"

	"accord.example/boreal/client"
)

// lookUpNames gives a number to each --satellite and --station that was given a name.
func (d *desk) lookUpNames(ctx context.Context, flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if o, ok := flag.Value.(*nameOrNumber); ok && o.value == nil && err == nil {
			need := d.lookUpSatellite
			if flag.Name == "station" {
				need = d.lookUpStation
			}
			o.value = new(int)
			*o.value, err = need(ctx, o.name)
		}
	})
	return err
}

// lookUpSatellite takes a name or a number.
func (d *desk) lookUpSatellite(ctx context.Context, given string) (int, error) {
	fleet, err := d.Satellites(ctx)
	return pickByName(fleet, err, "satellite", given, func(s client.Satellite) bool { return isNamed(given, s.Name, s.Satellite) })
}

// lookUpStation takes a name or a number.
func (d *desk) lookUpStation(ctx context.Context, given string) (int, error) {
	stations, err := d.Stations(ctx)
	i, err := pickByName(stations, err, "station", given, func(s client.Station) bool { return isNamed(given, s.Name, s.Station) })
	if err != nil {
		return 0, err
	}
	return stations[i].Station, nil // the numbers have gaps
}

func pickByName[T any](all []T, err error, noun, given string, named func(T) bool) (int, error) {
	i := slices.IndexFunc(all, named)
	if err == nil && i < 0 {
		err = fmt.Errorf(`there is no %s %q: "boreal %[1]ss" lists them`, noun, given)
	}
	return i, err
}

// lookUpSatellites takes names, numbers and runs of numbers, with commas between.
func (d *desk) lookUpSatellites(ctx context.Context, list string) ([]int, error) {
	parts := strings.Split(list, ",")
	for i, part := range parts {
		if strings.ContainsFunc(part, unicode.IsLetter) {
			satellite, err := d.lookUpSatellite(ctx, part)
			if err != nil {
				return nil, err
			}
			parts[i] = strconv.Itoa(satellite)
		}
	}
	return parseNumberList(strings.Join(parts, ","))
}
