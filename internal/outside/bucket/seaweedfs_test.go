//go:build interop

package bucket_test

import (
	"testing"

	"driftwood.example/driftwood/test/fakebucket"
)

func TestContractOnSeaweedFS(t *testing.T) { checkContract(t, fakebucket.StartSeaweedFS(t)) }
