package model

import (
	"fmt"
	"regexp"
)

// Zone names machines that may be lost together. It is empty for a node that was given none.
type Zone string

var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// UnmarshalText takes the names that clouds and Kubernetes labels have.
func (z *Zone) UnmarshalText(text []byte) error {
	if len(text) > 0 && !zoneName.Match(text) {
		return fmt.Errorf("%.80q is no name for a zone: use up to 63 letters, digits, dots, hyphens and underscores, such as eu-west-1a", text)
	}
	*z = Zone(text)
	return nil
}
