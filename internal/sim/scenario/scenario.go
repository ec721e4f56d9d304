// Package scenario reads and checks the YAML files that describe a simulated network and a run against it.
// It only describes: nothing here opens a socket or starts a process.
package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v3"
)

// Scenario is one scenario file, with defaults filled in.
type Scenario struct {
	Name         string         `yaml:"name"`
	Seed         uint64         `yaml:"seed"`
	Network      Network        `yaml:"network"`
	Load         Load           `yaml:"load"`
	Misbehaviour []Misbehaviour `yaml:"misbehaviour"`
	Strangers    []Stranger     `yaml:"strangers"`
	Run          `yaml:",inline"`
}

// LoadSeed returns the seed of the accounts' activity and repositories.
func (s *Scenario) LoadSeed() uint64 { return cmp.Or(s.Load.Seed, s.Seed) }

// ReadFile reads and checks the scenario at path.
func ReadFile(path string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read scenario: %w", err)
	}
	s, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario. An unknown key is an error.
func Parse(text []byte) (*Scenario, error) {
	s := &Scenario{Seed: 1, Network: defaultNetwork(), Load: defaultLoad(), Run: defaultRun()}
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	decoder.KnownFields(true)
	if err := decoder.Decode(s); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file holds more than one YAML document")
	}
	if err := s.Validate(); err != nil {
		return nil, err
	}
	return s, nil
}

// Validate reports every value that is out of range. Call it again after changing a parsed scenario.
func (s *Scenario) Validate() error {
	errs := []error{s.Network.validate(), s.Load.validate(), s.validateRun()}
	for i, m := range s.Misbehaviour {
		if err := m.validate(s); err != nil {
			errs = append(errs, fmt.Errorf("misbehaviour %d (%s): %w", i+1, m.Kind, err))
		}
	}
	for i, group := range s.Strangers {
		if err := group.validate(s); err != nil {
			errs = append(errs, fmt.Errorf("strangers %d: %w", i+1, err))
		}
	}
	return errors.Join(errs...)
}

// within reports a value outside [low, high], under the name that it has in the file.
func within[T ~int | ~int64 | ~float64](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be between %v and %v", name, value, low, high)
}
