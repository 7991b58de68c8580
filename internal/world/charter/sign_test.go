package charter

import (
	"bytes"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

// eachField changes every field under value in turn, calls visit, and puts it
// back. It works by reflection, so that a field added later can't go unsigned.
func eachField(path string, value reflect.Value, visit func(path string)) {
	old := reflect.New(value.Type()).Elem()
	old.Set(value)
	switch {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(value.Interface().(time.Time).Add(time.Hour)))
	case value.Kind() == reflect.Struct:
		for i := range value.NumField() {
			if field := value.Type().Field(i); field.IsExported() {
				eachField(path+"."+field.Name, value.Field(i), visit)
			}
		}
		return
	case value.Kind() == reflect.Slice:
		eachField(path, value.Index(value.Len()-1), visit)
		return
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.CanInt():
		value.SetInt(value.Int() + 1)
	case value.CanUint():
		value.SetUint(value.Uint() ^ 1)
	case value.CanFloat():
		value.SetFloat(value.Float() + 1e-9)
	default:
		value.SetString(value.String() + "x")
	}
	visit(path)
	value.Set(old)
}

func TestSignaturesCoverEverythingButAddresses(t *testing.T) {
	c, keys := signed(t, Size{Nations: 2, Stations: 2, Satellites: 2})
	c.Nations[1].Witnesses = []int{0}
	if err := keys.SignAll(c); err != nil {
		t.Fatal(err)
	}
	c.Rosters = []byte{0}
	eachField("", reflect.ValueOf(c).Elem(), func(path string) {
		c.fingerprint.Store(nil)
		free := strings.HasSuffix(path, ".Address") || strings.HasSuffix(path, ".API") ||
			path == ".Rosters" || path == ".Stations.OutOfService" || path == ".Satellites.RetiredAt" // rosters and rulings bear signatures of their own
		if err := c.Verify(); (err == nil) != free {
			t.Errorf("after a change to %s, Verify says %v", path, err)
		}
	})
}

func TestEveryNationMustSignWithItsOwnKey(t *testing.T) {
	c, keys, _ := Reference(Size{Nations: 3, Stations: 3, Satellites: 1})
	if c.Sign(1, keys.Nations[0]) == nil {
		t.Error("one nation signed for another")
	}
	if err := errors.Join(c.Sign(0, keys.Nations[0]), c.Sign(2, keys.Nations[2])); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "charter.yaml")
	if err := c.Save(path); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "not signed by Brennia,") {
		t.Errorf("got %v", err)
	}
}

func TestKeyFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a.key")
	_, key := NewKey()
	_, other := NewKey()
	if err := SaveKey(path, key); err != nil {
		t.Fatal(err)
	}
	if err := SaveKey(path, other); !errors.Is(err, os.ErrExist) {
		t.Errorf("saving over a key: %v", err)
	}
	loaded, err := LoadKey(path)
	if err != nil || !loaded.Equal(key) {
		t.Fatalf("the key didn't come back: %v", err)
	}
	if !SealKey(loaded).Equal(SealKey(key)) || SealKey(other).Equal(SealKey(key)) {
		t.Error("the seal key is not a function of the satellite's key")
	}
	if err := os.Chmod(path, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadKey(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
		t.Errorf("loading a world-readable key: %v", err)
	}
}

func TestAKeyFileThatAnEditorHasSavedIsNotCalledNoKey(t *testing.T) {
	_, key := NewKey()
	path := filepath.Join(t.TempDir(), "key")
	if err := SaveKey(path, key); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	load := func(text string) (ed25519.PrivateKey, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return LoadKey(path)
	}
	if loaded, err := load("\uFEFF" + strings.ReplaceAll(string(text), "\n", "\r\n")); err != nil || !loaded.Equal(key) {
		t.Errorf("with a byte-order mark: %v", err)
	}
	if _, err := load("\xff\xfe" + strings.Join(strings.Split(string(text), ""), "\x00") + "\x00"); err == nil || !strings.Contains(err.Error(), "UTF-16") {
		t.Errorf("in UTF-16: %v", err)
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add(append([]byte("\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"), bytes.Repeat([]byte{7}, 32)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range [][]byte{data, pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: data})} {
			if key, err := parseKey(text); err == nil {
				SealKey(key)
			}
		}
	})
}
