package client

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DefaultProfilePath is where `boreal up` leaves its Profile, and where the
// commands look for one.
const DefaultProfilePath = "boreal-data/profile.json"

// A Profile is the file that tells the commands where nations are, and holds
// the tokens to use there. Its first nation is the default.
type Profile struct {
	Nations []Access `json:"nations"`
	LabURL  string   `json:"lab_url,omitempty"`
}

// Access is the way in to one nation.
type Access struct {
	Nation    int                 `json:"nation"` // -1 if the file doesn't say
	Name      string              `json:"name,omitempty"`
	Endpoints []string            `json:"endpoints"`
	Token     string              `json:"token"`
	Keys      []ed25519.PublicKey `json:"keys,omitempty"`
}

// Config returns the settings for a Client of this nation.
func (a Access) Config() Config {
	return Config{Endpoints: a.Endpoints, Token: a.Token, Keys: a.Keys}
}

// LoadProfile reads a Profile.
func LoadProfile(path string) (Profile, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Profile{}, err
	}
	profile, err := parseProfile(data)
	if err != nil {
		return Profile{}, fmt.Errorf("profile %s: %w", path, err)
	}
	return profile, nil
}

func parseProfile(data []byte) (Profile, error) {
	data, _, err := transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), data)
	if err != nil {
		return Profile{}, errors.New("it is not Unicode text: save it as UTF-8")
	}
	var profile Profile
	if err := json.Unmarshal(data, &profile); err != nil {
		return Profile{}, err
	}
	var stated struct{ Nations []struct{ Nation *int } }
	if err := json.Unmarshal(data, &stated); err != nil {
		return Profile{}, err
	}
	for i, access := range stated.Nations {
		if access.Nation == nil {
			profile.Nations[i].Nation = -1 // 0 is some nation's number
		}
	}
	if len(profile.Nations) == 0 {
		return Profile{}, fmt.Errorf(`"nations" must list at least one nation`)
	}
	for i, access := range profile.Nations {
		for _, key := range access.Keys {
			if len(key) != ed25519.PublicKeySize {
				return Profile{}, fmt.Errorf("a key of nations[%d] has %d bytes, not %d", i, len(key), ed25519.PublicKeySize)
			}
		}
	}
	return profile, nil
}

// Save writes the Profile whole or not at all, for its owner's eyes only.
func (p Profile) Save(path string) error {
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
