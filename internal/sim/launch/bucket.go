package launch

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const bucketName = "archive"

// bucket is an S3 server in memory, on loopback.
type bucket struct {
	*httptest.Server
	cut sync.RWMutex // while it is held, requests hang
}

func startBucket() (*bucket, error) {
	b, backend := new(bucket), s3mem.New()
	s3 := gofakes3.New(backend, gofakes3.WithTimeSkewLimit(0)).Server()
	b.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if b.awaitLink(); r.Context().Err() == nil {
			s3.ServeHTTP(w, r)
		}
	}))
	return b, backend.CreateBucket(bucketName)
}

func (b *bucket) awaitLink() {
	b.cut.RLock()
	defer b.cut.RUnlock()
}

// env leads a relay to this bucket, and to no other server.
func (b *bucket) env() []string {
	return []string{
		"DRIFTWOOD_ARCHIVE=s3://" + bucketName + "/relay", "AWS_ENDPOINT_URL=" + b.URL, "AWS_ENDPOINT_URL_S3=" + b.URL,
		"AWS_ACCESS_KEY_ID=driftsim", "AWS_SECRET_ACCESS_KEY=driftsim", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_PROFILE=", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}
