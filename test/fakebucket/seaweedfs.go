//go:build interop

package fakebucket

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// StartSeaweedFS runs a real S3 server on loopback until the test ends, and returns
// its endpoint. It has the bucket Name, and checks the signatures of Env's keys.
func StartSeaweedFS(tb testing.TB) string {
	weed, err := exec.LookPath("weed")
	require.NoError(tb, err, "this test needs SeaweedFS: micromamba create -p DIR -c conda-forge seaweedfs")
	dir := tb.TempDir()
	identities := filepath.Join(dir, "s3.json")
	require.NoError(tb, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, accessKey, secretKey), 0o600))
	args := []string{
		"server", "-dir=" + dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024",
		"-volume.max=64", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0",
	}
	ports := freePorts(tb, 8)
	for i, part := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", part, ports[2*i]), fmt.Sprintf("-%s.port.grpc=%d", part, ports[2*i+1]))
	}
	server := exec.CommandContext(tb.Context(), weed, args...)
	server.Dir = dir
	require.NoError(tb, server.Start())
	tb.Cleanup(func() { _ = server.Wait() }) // it has been killed

	endpoint := fmt.Sprintf("http://127.0.0.1:%d", ports[0])
	client := Client(endpoint)
	require.EventuallyWithT(tb, func(c *assert.CollectT) {
		_, err := client.CreateBucket(context.Background(), &s3.CreateBucketInput{Bucket: aws.String(Name)})
		assert.NoError(c, err)
	}, time.Minute, 200*time.Millisecond)
	return endpoint
}

func freePorts(tb testing.TB, count int) (ports []int) {
	for range count {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(tb, err)
		defer listener.Close()
		ports = append(ports, listener.Addr().(*net.TCPAddr).Port)
	}
	return ports
}
