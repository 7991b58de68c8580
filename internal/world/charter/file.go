package charter

import (
	"fmt"
	"io"
	"os"

	"accord.example/boreal/internal/platform/durable"
)

const maxFileBytes = 32 << 20

// Load reads a charter that an Accord can run on: valid, and signed by all.
func Load(path string) (*Charter, error) {
	c, err := LoadDraft(path)
	if err != nil {
		return nil, err
	}
	if err = c.Validate(); err == nil {
		err = c.Verify()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// LoadDraft reads a charter that is still being written. It is fit only to be
// edited, validated and saved.
func LoadDraft(path string) (*Charter, error) {
	text, err := readAtMost(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	c, err := decode(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// Save writes the charter durably, replacing any file at path in one step.
func (c *Charter) Save(path string) error {
	text, err := c.Marshal()
	if err != nil {
		return err
	}
	return durable.Replace(path, text, 0o644)
}

func readAtMost(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, limit+1))
	if int64(len(text)) > limit {
		return nil, fmt.Errorf("%s is too large: the limit is %d bytes", path, limit)
	}
	return text, err
}
