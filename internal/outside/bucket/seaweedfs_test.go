//go:build interop

package bucket_test

import (
	"testing"

	"driftwood.example/driftwood/test/fakebucket"
)

func TestContractOnSeaweedFS(t *testing.T) {
	endpoint := fakebucket.StartSeaweedFS(t)
	checkContract(t, endpoint)
	checkPurge(t, endpoint)
	checkDirect(t, endpoint)
}
