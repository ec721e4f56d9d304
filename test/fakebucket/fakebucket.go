// Package fakebucket is an S3 server in memory, on loopback, that can be made slow or broken.
package fakebucket

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/require"
)

// Name is the bucket that a Server has.
const Name = "archive"

const accessKey, secretKey = "test", "test-secret"

// Server holds one bucket.
type Server struct {
	URL     string
	Backend *s3mem.Backend
	fault   atomic.Pointer[Fault]
}

// Fault sees each request first, and reports whether it has answered it.
type Fault func(http.ResponseWriter, *http.Request) (answered bool)

// Start runs a server until the test ends.
func Start(tb testing.TB) *Server {
	s := &Server{Backend: s3mem.New()}
	require.NoError(tb, s.Backend.CreateBucket(Name))
	handler := gofakes3.New(s.Backend, gofakes3.WithTimeSkewLimit(0)).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault == nil || *fault == nil || !(*fault)(w, r) {
			handler.ServeHTTP(w, r)
		}
	}))
	tb.Cleanup(server.Close)
	s.URL = server.URL
	return s
}

// SetFault replaces the fault. Nil ends it.
func (s *Server) SetFault(fault Fault) { s.fault.Store(&fault) }

// Refuse answers every request with one of S3's errors, such as 503 SlowDown.
func Refuse(status int, code string) Fault {
	return func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>for arn:aws:iam::1:user/relay</Message></Error>", code)
		return true
	}
}

// RefuseIf is Refuse for some requests.
func RefuseIf(status int, code string, when func(*http.Request) bool) Fault {
	return func(w http.ResponseWriter, r *http.Request) bool { return when(r) && Refuse(status, code)(w, r) }
}

// LikeBackblaze refuses conditional writes, as B2 does.
var LikeBackblaze = RefuseIf(http.StatusNotImplemented, "NotImplemented", func(r *http.Request) bool {
	return r.Method == http.MethodPut && r.Header.Get("If-None-Match") != ""
})

// DenyMissing answers 403 for an object that is not there, as older versions of Ceph do.
func (s *Server) DenyMissing() Fault {
	return RefuseIf(http.StatusForbidden, "AccessDenied", func(r *http.Request) bool {
		key, isObject := strings.CutPrefix(r.URL.Path, "/"+Name+"/")
		_, err := s.Backend.HeadObject(Name, key)
		return r.Method == http.MethodGet && isObject && key != "" && err != nil
	})
}

// ListOnlyFolders refuses to list a prefix that does not end in a slash.
var ListOnlyFolders = RefuseIf(http.StatusBadRequest, "InvalidRequest", func(r *http.Request) bool {
	prefix := r.URL.Query().Get("prefix")
	return prefix != "" && !strings.HasSuffix(prefix, "/")
})

// LikeGoogle refuses a signature that covers Accept-Encoding, which Google's front end rewrites, and
// the parameter x-id. It calls its empty answer to a PUT a web page, as Google is reported to.
func LikeGoogle(w http.ResponseWriter, r *http.Request) bool {
	if r.Method == http.MethodPut {
		w.Header().Set("Content-Type", "text/html; charset=UTF-8")
	}
	refused := strings.Contains(r.Header.Get("Authorization"), "accept-encoding") || r.URL.Query().Has("x-id")
	return refused && Refuse(http.StatusForbidden, "SignatureDoesNotMatch")(w, r)
}

// KeepVersions turns versioning on.
func (s *Server) KeepVersions(tb testing.TB) {
	require.NoError(tb, s.Backend.SetVersioningConfiguration(Name, gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
}

// Holds reports whether any version of any object has some bytes.
func (s *Server) Holds(tb testing.TB, wanted []byte) bool {
	list, err := s.Backend.ListBucketVersions(Name, nil, nil)
	require.NoError(tb, err)
	for _, item := range list.Versions {
		version, ok := item.(*gofakes3.Version)
		if !ok {
			continue
		}
		object, err := s.Backend.GetObjectVersion(Name, version.Key, version.VersionID, nil)
		if gofakes3.HasErrorCode(err, gofakes3.ErrNoSuchKey) || gofakes3.HasErrorCode(err, gofakes3.ErrNoSuchVersion) {
			continue // it was deleted meanwhile
		}
		require.NoError(tb, err)
		data, err := io.ReadAll(object.Contents)
		require.NoError(tb, err)
		if bytes.Contains(data, wanted) {
			return true
		}
	}
	return false
}

// Env is the variables that lead an S3 client to an endpoint, and to nothing else.
func Env(endpoint string) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + endpoint, "AWS_ENDPOINT_URL_S3=" + endpoint, "AWS_ACCESS_KEY_ID=" + accessKey, "AWS_SECRET_ACCESS_KEY=" + secretKey,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_PROFILE=", "AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// Setenv sets Env in this process, until the test ends.
func Setenv(tb testing.TB, endpoint string) {
	for _, setting := range Env(endpoint) {
		name, value, _ := strings.Cut(setting, "=")
		tb.Setenv(name, value)
	}
}

// Client is for a test to look at a server directly.
func Client(endpoint string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(accessKey, secretKey, ""),
	})
}
