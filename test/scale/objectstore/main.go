// Command objectstore is an S3 server in memory, for clusters whose request rate exceeds that of one MinIO server. It has the bucket
// "backup", and checks no credentials. GET /counts returns the requests so far as JSON, by method and class of key.
// With --forward it stores nothing, and divides its clients' requests among several such servers.
package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/tidwall/btree"
)

const bucketName = "backup"

// indexedBackend lists a prefix in a time that does not depend on the other keys, as s3mem does not.
type indexedBackend struct {
	*s3mem.Backend
	mutex sync.RWMutex
	index btree.Map[string, *gofakes3.Content]
}

func (b *indexedBackend) PutObject(bucket, key string, metadata map[string]string, body io.Reader, size int64, conditions *gofakes3.PutConditions) (gofakes3.PutObjectResult, error) {
	result, err := b.Backend.PutObject(bucket, key, metadata, body, size, conditions)
	if err == nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.index.Set(key, &gofakes3.Content{Key: key, Size: size, LastModified: gofakes3.NewContentTime(time.Now())})
	}
	return result, err
}

func (b *indexedBackend) DeleteObject(bucket, key string) (gofakes3.ObjectDeleteResult, error) {
	b.mutex.Lock()
	b.index.Delete(key)
	b.mutex.Unlock()
	return b.Backend.DeleteObject(bucket, key)
}

func (b *indexedBackend) ListBucket(_ string, prefix *gofakes3.Prefix, page gofakes3.ListBucketPage) (*gofakes3.ObjectList, error) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	list, iterator := gofakes3.NewObjectList(), b.index.Iter()
	for start := max(prefix.Prefix, page.Marker+"\x00"); iterator.Seek(start) && strings.HasPrefix(iterator.Key(), prefix.Prefix); start = list.NextMarker + "\x00" {
		if page.MaxKeys > 0 && int64(len(list.Contents)+len(list.CommonPrefixes)) == page.MaxKeys {
			list.IsTruncated = true
			return list, nil
		}
		if directory, _, isNested := strings.Cut(iterator.Key()[len(prefix.Prefix):], prefix.Delimiter); prefix.HasDelimiter && isNested {
			list.AddPrefix(prefix.Prefix + directory + prefix.Delimiter)
			list.NextMarker = prefix.Prefix + directory + prefix.Delimiter + "\xff"
		} else {
			list.Add(iterator.Value())
			list.NextMarker = iterator.Key()
		}
	}
	list.NextMarker = ""
	return list, nil
}

type requestCount struct {
	Requests int64 `json:"requests"`
	// Bytes counts the bodies of the requests and of their responses.
	Bytes int64 `json:"bytes"`
}

type countingHandler struct {
	next   http.Handler
	mutex  sync.Mutex
	counts map[string]requestCount
}

type countingWriter struct {
	http.ResponseWriter
	size int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.size += int64(len(data))
	return w.ResponseWriter.Write(data)
}

// classifyRequest returns the method, and the first part of the key that is not its cluster's prefix.
func classifyRequest(request *http.Request) (method, keyClass string) {
	method, key := request.Method, strings.TrimPrefix(request.URL.Path, "/"+bucketName+"/")
	if query := request.URL.Query(); query.Has("list-type") {
		method, key = "LIST", query.Get("prefix")
	}
	parts := strings.Split(key, "/")
	if parts[0] == "clusters" && len(parts) > 2 {
		return method, parts[2]
	}
	return method, parts[0]
}

func (h *countingHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/counts" {
		h.mutex.Lock()
		encoded, _ := json.Marshal(h.counts) // The map has only strings and integers.
		h.mutex.Unlock()
		_, _ = response.Write(encoded)
		return
	}
	if request.Method == http.MethodGet && request.URL.Query().Has("uploads") {
		// gofakes3 returns 404 for a bucket that has had no multipart upload.
		_, _ = io.WriteString(response, "<ListMultipartUploadsResult/>")
		return
	}
	method, keyClass := classifyRequest(request)
	writer, class := &countingWriter{ResponseWriter: response}, method+" "+keyClass
	h.next.ServeHTTP(writer, request)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.counts[class] = requestCount{Requests: h.counts[class].Requests + 1, Bytes: h.counts[class].Bytes + writer.size + max(0, request.ContentLength)}
}

// newForwarder gives each of the two busiest classes of keys its own server. No listing of a running cluster spans classes.
func newForwarder(defaultAddress, epochsAddress, disksAddress string) http.Handler {
	addresses := map[string]string{"epochs": epochsAddress, "disks": disksAddress}
	return &httputil.ReverseProxy{
		Transport: &http.Transport{MaxIdleConnsPerHost: 64},
		Rewrite: func(request *httputil.ProxyRequest) {
			_, keyClass := classifyRequest(request.In)
			request.Out.URL.Scheme, request.Out.URL.Host = "http", cmp.Or(addresses[keyClass], defaultAddress)
		},
	}
}

func main() {
	address := flag.String("listen", "127.0.0.1:9000", "TCP address")
	forward := flag.String("forward", "", "addresses of three servers, separated by commas: for most keys, for epochs/ and for disks/")
	flag.Parse()
	if targets := strings.Split(*forward, ","); len(targets) == 3 {
		log.Fatal(http.ListenAndServe(*address, newForwarder(targets[0], targets[1], targets[2])))
	} else if *forward != "" {
		log.Fatalf("--forward has %d addresses, expected 3", len(targets))
	}
	backend := &indexedBackend{Backend: s3mem.New()}
	if err := backend.CreateBucket(bucketName); err != nil {
		log.Fatal(err)
	}
	server := gofakes3.New(backend, gofakes3.WithoutVersioning(), gofakes3.WithTimeSkewLimit(0)).Server()
	log.Fatal(http.ListenAndServe(*address, &countingHandler{next: server, counts: map[string]requestCount{}}))
}
