//go:build interop

package fakebucket

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// StartSeaweedFS runs a real S3 server on loopback until the test ends, and returns
// its endpoint. It has the bucket Name, and checks the signatures of Env's keys.
func StartSeaweedFS(t *testing.T) string {
	weed, err := exec.LookPath("weed")
	require.NoError(t, err, "this test needs SeaweedFS: micromamba create -p DIR -c conda-forge seaweedfs")
	dir := t.TempDir()
	identities := filepath.Join(dir, "s3.json")
	require.NoError(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, accessKey, secretKey), 0o600))
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024",
		"-volume.max=64", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0",
	}
	port := func() string { return strings.TrimPrefix(harness.FreeAddress(t), "127.0.0.1:") }
	ports := map[string]string{}
	for _, part := range []string{"s3", "master", "volume", "filer"} {
		ports[part] = port()
		args = append(args, "-"+part+".port="+ports[part], "-"+part+".port.grpc="+port())
	}
	server := exec.Command(weed, args...)
	server.Dir = dir
	harness.StartProcess(t, "weed", server).AwaitOutput(t, "S3 API Server")

	endpoint := "http://127.0.0.1:" + ports["s3"]
	client := Client(endpoint)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		// A try that failed may have made the bucket, and the server makes one before it has a volume for objects.
		_, made := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: aws.String(Name)})
		_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(Name), Key: aws.String("ready"), Body: bytes.NewReader(make([]byte, 1<<16))})
		assert.NoError(c, err, "after making the bucket gave %v", made)
	}, time.Minute, 200*time.Millisecond)
	return endpoint
}
