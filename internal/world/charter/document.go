package charter

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"accord.example/boreal/internal/world/orbit"
)

// document is the file's layout. Satellites name a model instead of repeating
// its budgets and hardware, and each process takes one line.
type document struct {
	Version      int                   `yaml:"version"`
	Name         string                `yaml:"name"`
	Start        time.Time             `yaml:"start"`
	UplinkBitS   int64                 `yaml:"uplink_bit_s"`
	DownlinkBitS int64                 `yaml:"downlink_bit_s"`
	CutoffS      int64                 `yaml:"cutoff_s"`
	HorizonS     int64                 `yaml:"horizon_s"`
	SmallShares  SmallShares           `yaml:"small_shares,omitempty"`
	Nations      []nationEntry         `yaml:"nations"`
	Stations     []stationEntry        `yaml:"stations,omitempty"`
	Models       map[string]modelEntry `yaml:"models,omitempty"`
	Satellites   []satelliteEntry      `yaml:"satellites,omitempty"`
	Rosters      encoded               `yaml:"rosters,omitempty"`
}

type nationEntry struct {
	Name      string         `yaml:"name"`
	Share     int64          `yaml:"share"`
	Witnesses []string       `yaml:"witnesses,omitempty,flow"`
	Key       encoded        `yaml:"key"`
	Signature encoded        `yaml:"signature,omitempty"`
	Replicas  []replicaEntry `yaml:"replicas"`
}

type replicaEntry struct {
	Address string  `yaml:"address"`
	API     string  `yaml:"api"`
	Key     encoded `yaml:"key"`
}

type stationEntry struct {
	Name     string  `yaml:"name"`
	Nation   string  `yaml:"nation"`
	LonDeg   float64 `yaml:"lon"`
	LatDeg   float64 `yaml:"lat"`
	MaskDeg  float64 `yaml:"mask"`
	Antennas int     `yaml:"antennas"`
	Address  string  `yaml:"address"`
	Key      encoded `yaml:"key"`
}

type modelEntry struct {
	Kind       string `yaml:"kind"`
	EnergyJ    int64  `yaml:"energy_j"`
	StorageMB  int64  `yaml:"storage_mb"`
	BatteryJ   int64  `yaml:"battery_j"`
	ChargeW    int64  `yaml:"charge_w"`
	RecorderMB int64  `yaml:"recorder_mb"`
	RetentionS int64  `yaml:"retention_s"`

	Sensor   string `yaml:"sensor,omitempty"`
	SlewS    int64  `yaml:"slew_s,omitempty"`
	LeastJS  int64  `yaml:"least_j_s,omitempty"`
	LeastMBS int64  `yaml:"least_mb_s,omitempty"`
}

type satelliteEntry struct {
	Name    string     `yaml:"name"`
	Model   string     `yaml:"model"`
	Pilot   string     `yaml:"pilot,omitempty"`
	Address string     `yaml:"address"`
	Orbit   orbitEntry `yaml:"orbit"`
	Key     encoded    `yaml:"key"`
	SealKey encoded    `yaml:"seal_key"`
}

type orbitEntry struct {
	Epoch          time.Time `yaml:"epoch"`
	InclinationDeg float64   `yaml:"inclination"`
	NodeDeg        float64   `yaml:"node"`
	Eccentricity   float64   `yaml:"eccentricity"`
	PerigeeDeg     float64   `yaml:"perigee"`
	AnomalyDeg     float64   `yaml:"anomaly"`
	MotionRevDay   float64   `yaml:"motion"`
	Drag           float64   `yaml:"drag,omitempty"`
}

// encoded is a key or a signature, which the file shows in base64.
type encoded []byte

func (e encoded) MarshalYAML() (any, error) { return base64.StdEncoding.EncodeToString(e), nil }

func (e *encoded) UnmarshalYAML(node *yaml.Node) error {
	raw, err := base64.StdEncoding.DecodeString(node.Value)
	if err != nil || node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: a key or signature must be in base64, as `boreal keys show` prints it", node.Line)
	}
	if len(raw) > 0 {
		*e = raw
	}
	return nil
}

func decode(text []byte) (*Charter, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("the charter is too large: the limit is %d bytes", maxFileBytes)
	}
	text = spacedTime.ReplaceAll(text, []byte("${1}T$2"))
	var d document
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	err := decoder.Decode(&d)
	switch {
	case errors.Is(err, io.EOF):
		return nil, errors.New("the charter is empty; start one with `boreal charter new`")
	case d.Version != Version && (err == nil || d.Version != 0): // another version's fields are no news
		return nil, versionError(d.Version)
	case err != nil:
		return nil, explainYAML(text, err)
	case !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return nil, errors.New("the charter goes on after a line of ---")
	}
	var tree yaml.Node
	if err := yaml.Unmarshal(text, &tree); err != nil {
		return nil, err
	}
	if err := checkNumbers("the charter", tree.Content[0], reflect.ValueOf(d)); err != nil {
		return nil, err
	}
	return d.charter()
}

func (d *document) charter() (*Charter, error) {
	c := &Charter{
		Rosters: d.Rosters, SmallShares: d.SmallShares,
		Version: d.Version, Name: d.Name, Start: d.Start.UTC(),
		UplinkBitS: d.UplinkBitS, DownlinkBitS: d.DownlinkBitS, CutoffS: d.CutoffS, HorizonS: d.HorizonS,
	}
	if len(d.Nations) > maxNations {
		return nil, fmt.Errorf("the charter has %d nations; the limit is %d", len(d.Nations), maxNations)
	}
	for _, n := range d.Nations {
		nation := Nation{Name: n.Name, Share: n.Share, Key: ed25519.PublicKey(n.Key)}
		for _, r := range n.Replicas {
			nation.Replicas = append(nation.Replicas, Replica{r.Address, r.API, ed25519.PublicKey(r.Key)})
		}
		c.Nations = append(c.Nations, nation)
		c.Signatures = append(c.Signatures, n.Signature)
	}
	if err := d.findWitnesses(c); err != nil {
		return nil, err
	}
	for i, s := range d.Stations {
		nation, err := c.FindNation(s.Nation)
		if err != nil {
			return nil, fmt.Errorf("station %d (%s): %w", i, s.Name, err)
		}
		c.Stations = append(c.Stations, Station{
			Name: s.Name, Nation: nation, LonDeg: s.LonDeg, LatDeg: s.LatDeg, MaskDeg: s.MaskDeg,
			Antennas: s.Antennas, Address: s.Address, Key: ed25519.PublicKey(s.Key),
		})
	}
	for i, s := range d.Satellites {
		m, ok := d.Models[s.Model]
		if !ok {
			return nil, fmt.Errorf("satellite %d (%s): the model %q is not listed under models", i, s.Name, s.Model)
		}
		kind, err := ParseKind(m.Kind)
		sensor, sensorErr := ParseSensor(m.Sensor)
		if err := errors.Join(err, sensorErr); err != nil {
			return nil, fmt.Errorf("model %s: %w", s.Model, err)
		}
		var pilot *int
		if s.Pilot != "" {
			nation, err := c.FindNation(s.Pilot)
			if err != nil {
				return nil, fmt.Errorf("satellite %d (%s): pilot: %w", i, s.Name, err)
			}
			pilot = &nation
		}
		c.Satellites = append(c.Satellites, Satellite{
			Name: s.Name, Kind: kind, Orbit: orbit.Elements(s.Orbit), Budget: Budget{m.EnergyJ, m.StorageMB},
			BatteryJ: m.BatteryJ, ChargeW: m.ChargeW, RecorderMB: m.RecorderMB, RetentionS: m.RetentionS,
			Address: s.Address, Key: ed25519.PublicKey(s.Key), SealKey: s.SealKey,
			Pilot: pilot, Sensor: sensor, SlewS: m.SlewS, LeastRate: Budget{m.LeastJS, m.LeastMBS},
		})
	}
	return c, nil
}

func (c *Charter) document() (*document, error) {
	d := &document{
		Rosters: c.Rosters, SmallShares: c.SmallShares,
		Version: c.Version, Name: c.Name, Start: c.Start.UTC(), Models: map[string]modelEntry{},
		UplinkBitS: c.UplinkBitS, DownlinkBitS: c.DownlinkBitS, CutoffS: c.CutoffS, HorizonS: c.HorizonS,
	}
	for i, n := range c.Nations {
		entry := nationEntry{Name: n.Name, Share: n.Share, Key: encoded(n.Key)}
		if i < len(c.Signatures) {
			entry.Signature = c.Signatures[i]
		}
		for _, r := range n.Replicas {
			entry.Replicas = append(entry.Replicas, replicaEntry{r.Address, r.API, encoded(r.Key)})
		}
		d.Nations = append(d.Nations, entry)
	}
	for i, s := range c.Stations {
		if s.Nation < 0 || s.Nation >= len(c.Nations) {
			return nil, fmt.Errorf("station %d (%s): the charter has no nation %d", i, s.Name, s.Nation)
		}
		d.Stations = append(d.Stations, stationEntry{
			s.Name, c.Nations[s.Nation].Name, s.LonDeg, s.LatDeg, s.MaskDeg, s.Antennas, s.Address, encoded(s.Key),
		})
	}
	names, ofKind := map[modelEntry]string{}, map[Kind]int{}
	for _, s := range c.Satellites {
		m := modelEntry{
			s.Kind.String(), s.Budget.EnergyJ, s.Budget.StorageMB, s.BatteryJ, s.ChargeW, s.RecorderMB, s.RetentionS,
			s.Sensor.Word(), s.SlewS, s.LeastRate.EnergyJ, s.LeastRate.StorageMB,
		}
		pilot := ""
		if s.Pilot != nil {
			if *s.Pilot < 0 || *s.Pilot >= len(c.Nations) {
				return nil, fmt.Errorf("satellite %s: the charter has no nation %d to pilot it", s.Name, *s.Pilot)
			}
			pilot = c.Nations[*s.Pilot].Name
		}
		if names[m] == "" {
			ofKind[s.Kind]++
			names[m] = fmt.Sprintf("%s-%d", s.Kind, ofKind[s.Kind])
			d.Models[names[m]] = m
		}
		d.Satellites = append(d.Satellites, satelliteEntry{s.Name, names[m], pilot, s.Address, orbitEntry(s.Orbit), encoded(s.Key), s.SealKey})
	}
	return d, d.nameWitnesses(c)
}

// Marshal is the charter's text, as Save writes it.
func (c *Charter) Marshal() ([]byte, error) {
	d, err := c.document()
	if err != nil {
		return nil, err
	}
	var tree yaml.Node
	if err := tree.Encode(d); err != nil {
		return nil, err
	}
	oneLineEach(&tree, "replicas", "stations", "satellites")
	var text bytes.Buffer
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := errors.Join(encoder.Encode(&tree), encoder.Close()); err != nil {
		return nil, err
	}
	return text.Bytes(), nil
}

// oneLineEach puts each item of the lists under these keys on its own line.
func oneLineEach(node *yaml.Node, keys ...string) {
	for i, child := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 && slices.Contains(keys, node.Content[i-1].Value) {
			for _, item := range child.Content {
				item.Style = yaml.FlowStyle
			}
		} else {
			oneLineEach(child, keys...)
		}
	}
}
