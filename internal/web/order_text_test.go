package web

import (
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"

	"accord.example/boreal/client"
)

// Each field in turn is set and cleared, so one that is added to an Order later is tried too.
func TestAnOrderIsWrittenAsTheLibraryWould(t *testing.T) {
	plain := client.Order{
		ID: "a\"<é\xff", Nation: 2, Serial: 3, State: client.Accepted, Satellite: new(4), NotBefore: moment(5), NotAfter: moment(6),
		DurationS: 7, EnergyJ: 8, StorageMB: 9, Acknowledge: client.Now, IfShort: client.Refuse,
		Window: &client.Window{Start: moment(10), End: moment(11)}, LaneNumber: 12, Mandate: 13,
		Data: &client.Data{State: client.DataExpected, Expected: &client.Downlink{Station: 14, At: moment(15)}},
	}
	if !isPlainGrant(&plain) {
		t.Fatal("the plainest grant is left to the library")
	}
	for i := range reflect.TypeFor[client.Order]().NumField() {
		for _, change := range []func(reflect.Value){reflect.Value.SetZero, func(v reflect.Value) { fill(t, v) }} {
			order := plain
			change(reflect.ValueOf(&order).Elem().Field(i))
			got, want := httptest.NewRecorder(), httptest.NewRecorder()
			writeOrder(got, http.StatusCreated, order)
			writeJSON(want, http.StatusCreated, jsonHeader, order)
			if got.Body.String() != want.Body.String() || got.Code != want.Code || !reflect.DeepEqual(got.Header(), want.Header()) {
				t.Errorf("got  %swant %s", got.Body, want.Body)
			}
		}
	}
}

func fill(t *testing.T, v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(-100)
	case v.CanUint():
		v.SetUint(1<<64 - 1)
	case v.Kind() == reflect.String:
		v.SetString("other")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case v.Type() == reflect.TypeOf(moment(1)):
		v.Set(reflect.ValueOf(moment(1 << 31)))
	case v.Kind() == reflect.Struct:
		fill(t, v.Field(0))
	default:
		t.Fatalf("no way to fill a %v", v.Type())
	}
}
