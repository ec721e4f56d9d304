package main

import (
	"encoding/xml"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// bucket is as much of S3 as the relay uses, over a folder.
type bucket struct {
	Path   string        `arg:""`
	Listen string        `default:"127.0.0.1:9000"`
	Delay  time.Duration `default:"30ms"`

	listings               sync.Map // by the number in a continuation token
	requests, reads, bytes atomic.Int64
}

type object struct {
	Key  string
	Size int64
}

func (b *bucket) Run() error { return http.ListenAndServe(b.Listen, b) }

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	path, query, number := filepath.Join(b.Path, r.URL.Path), r.URL.Query(), b.requests.Add(1)
	time.Sleep(b.Delay)
	refuse := func(status int, code string) { http.Error(w, "<Error><Code>"+code+"</Code></Error>", status) }
	switch _, missing := os.Stat(path); {
	case r.URL.Path == "/export": // it also stands for an empty directory, which tells the time
	case r.URL.Path == "/counts":
		fmt.Fprintf(w, "%d reads, %d MB\n", b.reads.Swap(0), b.bytes.Swap(0)/1e6)
	case query.Has("list-type"):
		b.list(w, r, path, number)
	case len(query) > 0:
		refuse(http.StatusNotImplemented, "NotImplemented")
	case r.Method == http.MethodDelete:
		check(os.RemoveAll(path))
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && missing == nil && r.Header.Get("If-None-Match") != "":
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		check(os.MkdirAll(filepath.Dir(path), 0o700))
		file := must(os.CreateTemp(b.Path, "upload"))
		defer file.Close()
		if _, err := io.Copy(file, r.Body); err == nil {
			check(os.Rename(file.Name(), path))
		}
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

func (b *bucket) list(w http.ResponseWriter, r *http.Request, root string, number int64) {
	const page = 1000
	query := r.URL.Query()
	kept, continues := b.listings.LoadAndDelete(query.Get("continuation-token"))
	rest, _ := kept.([]object)
	if prefix := query.Get("prefix"); !continues {
		check(filepath.Walk(filepath.Join(root, prefix), func(path string, info fs.FileInfo, err error) error {
			key := must(filepath.Rel(root, path))
			if err == nil && !info.IsDir() {
				rest = append(rest, object{key, info.Size()})
			} else if err == nil && query.Has("delimiter") && path != filepath.Join(root, prefix) {
				return fs.SkipDir
			}
			return nil
		}))
		slices.SortFunc(rest, func(a, b object) int { return strings.Compare(a.Key, b.Key) })
	}
	answer := struct {
		XMLName               xml.Name `xml:"ListBucketResult"`
		Contents              []object
		IsTruncated           bool
		NextContinuationToken string `xml:",omitempty"`
	}{Contents: rest[:min(page, len(rest))], IsTruncated: len(rest) > page}
	if answer.IsTruncated {
		answer.NextContinuationToken = fmt.Sprint(number)
		b.listings.Store(answer.NextContinuationToken, rest[page:])
	}
	_ = xml.NewEncoder(w).Encode(answer) // the relay may have gone
}
