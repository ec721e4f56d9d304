// Package blackbox tests the driftwood program from outside, as its operators and consumers meet it.
package blackbox

import (
	"testing"

	"driftwood.example/driftwood/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
