package main

import (
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RaduBerinde/btreemap"
	"golang.org/x/time/rate"
)

// bucket is as much of S3 as the relay uses, over a folder.
type bucket struct {
	Path   string        `arg:""`
	Listen string        `default:"127.0.0.1:9000"`
	Delay  time.Duration `default:"30ms"`
	Limit  float64       `default:"1e9" help:"Refuse the reads beyond so many a second, as Amazon does."`

	limiter               *rate.Limiter
	reads, refused, bytes atomic.Int64

	mu    sync.RWMutex
	sizes *btreemap.BTreeMap[string, int64] // by path
}

// object has the fields that Amazon sends, since parsing them is most of what a listing costs.
type object struct {
	Key, LastModified, ETag string
	Size                    int64
	StorageClass            string
}

func (b *bucket) Run() error {
	b.sizes, b.limiter = btreemap.New[string, int64](32, strings.Compare), rate.NewLimiter(rate.Limit(b.Limit), int(b.Limit/10))
	check(filepath.Walk(b.Path, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			b.sizes.ReplaceOrInsert(path, info.Size())
		}
		return err
	}))
	return http.ListenAndServe(b.Listen, b)
}

func (b *bucket) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path, query := filepath.Join(b.Path, r.URL.Path), r.URL.Query()
	time.Sleep(b.Delay)
	refuse := func(status int, code string) { http.Error(w, "<Error><Code>"+code+"</Code></Error>", status) }
	switch _, missing := os.Stat(path); {
	case r.URL.Path == "/export": // it also stands for an empty directory, which tells the time
	case r.URL.Path == "/counts":
		fmt.Fprintf(w, "%d reads, %d refused, %d MB\n", b.reads.Swap(0), b.refused.Swap(0), b.bytes.Swap(0)/1e6)
	case query.Has("list-type"):
		b.list(w, query, path+"/")
	case len(query) > 0:
		refuse(http.StatusNotImplemented, "NotImplemented")
	case r.Method == http.MethodDelete:
		check(os.RemoveAll(path))
		b.change(func() { b.sizes.Delete(path) })
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && missing == nil && r.Header.Get("If-None-Match") != "":
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		check(os.MkdirAll(filepath.Dir(path), 0o700))
		file := must(os.CreateTemp(b.Path, "upload"))
		defer file.Close()
		if size, err := io.Copy(file, r.Body); err == nil {
			check(os.Rename(file.Name(), path))
			b.change(func() { b.sizes.ReplaceOrInsert(path, size) })
		}
	case !b.limiter.Allow():
		b.refused.Add(1)
		refuse(http.StatusServiceUnavailable, "SlowDown")
	case missing != nil:
		refuse(http.StatusNotFound, "NoSuchKey")
	default:
		w.Header().Set("Content-Type", "application/octet-stream")
		http.ServeFile(w, r, path)
		length, _ := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64) // a refusal has none
		b.reads.Add(1)
		b.bytes.Add(length)
	}
}

func (b *bucket) list(w http.ResponseWriter, query url.Values, root string) {
	const page = 1000
	answer := struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
	}{}
	prefix := root + query.Get("prefix")
	b.mu.RLock()
	for path, size := range b.sizes.Ascend(btreemap.GT(max(prefix, root+query.Get("start-after"), root+query.Get("continuation-token"))), btreemap.LT(prefix+"\xff")) {
		if answer.IsTruncated = len(answer.Contents) == page; answer.IsTruncated {
			answer.NextContinuationToken = answer.Contents[page-1].Key
			break
		} else if !query.Has("delimiter") || !strings.Contains(path[len(prefix):], "/") {
			answer.Contents = append(answer.Contents, object{path[len(root):], "2023-11-14T22:13:20.000Z", fmt.Sprintf(`"%032x"`, size), size, "STANDARD"})
		}
	}
	b.mu.RUnlock()
	_ = xml.NewEncoder(w).Encode(answer) // the relay may have gone
}
