package main

import "errors"

// A fleetFlag is true for the physical fleet, and false for the reference one.
type fleetFlag bool

const fleetHelp = "physical, whose imagers are optical or radar and must slew, or reference, whose ideal ones need no light"

func (f *fleetFlag) Type() string { return "kind" }

func (f *fleetFlag) String() string {
	if *f {
		return "physical"
	}
	return "reference"
}

func (f *fleetFlag) Set(text string) error {
	if *f = text == "physical"; f.String() != text {
		return errors.New("give physical or reference")
	}
	return nil
}
