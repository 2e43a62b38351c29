package simulation

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/baltra/baltradb/test/simulation/machine"
)

// objectStore serves the S3 protocol from memory, so that nodes use their production client.
type objectStore struct {
	machine *machine.Machine
	backend *s3mem.Backend
	handler http.Handler

	mutex  sync.Mutex
	random *rand.Rand
	faults objectStoreFaults
}

type objectStoreFaults struct {
	// maxDelay bounds an additional delay before a request takes effect.
	maxDelay time.Duration
	// errorRate is the fraction of requests that get status 503. Half of those take effect.
	errorRate float64
	// A PUT whose key contains one of refusedKeyParts gets status 503, and has no effect.
	refusedKeyParts []string
}

func startObjectStore(s *simulation) *objectStore {
	backend := s3mem.New()
	store := &objectStore{
		machine: s.network.AddMachine(), random: s.makeRandom("object store"), backend: backend,
		handler: gofakes3.New(backend, gofakes3.WithAutoBucket(true), gofakes3.WithoutVersioning()).Server(),
	}
	listener, err := store.machine.StartProcess().Listen(store.machine.FormatAddress(httpPort))
	s.requireNoError(err, "open the port of the object store")
	go func() { s.requireNoError(http.Serve(listener, store), "serve the object store") }()
	return store
}

func (o *objectStore) formatURL(bucketName string) string {
	return fmt.Sprintf("s3://%s?region=simulation&use_path_style=true&endpoint=http://%s", bucketName, o.machine.FormatAddress(httpPort))
}

func (s *simulation) listObjectKeys(bucketName string) (keys []string) {
	listing, err := s.objectStore.backend.ListBucket(bucketName, nil, gofakes3.ListBucketPage{})
	s.requireNoError(err, "list the bucket")
	for _, object := range listing.Contents {
		keys = append(keys, object.Key)
	}
	return keys
}

// damageObject deletes an object, or inverts one of its bytes.
func (s *simulation) damageObject(bucketName, key string) {
	backend, isDeleted := s.objectStore.backend, s.random.IntN(2) == 0
	s.logger.Info("damaging an object", "key", key, "is_deleted", isDeleted)
	object, err := backend.GetObject(bucketName, key, nil)
	s.requireNoError(err, "open object "+key)
	data, err := io.ReadAll(object.Contents)
	s.requireNoError(err, "read object "+key)
	if isDeleted {
		_, err = backend.DeleteObject(bucketName, key)
	} else {
		data[s.random.IntN(len(data))] ^= 0xff
		_, err = backend.PutObject(bucketName, key, object.Metadata, bytes.NewReader(data), object.Size, nil)
	}
	s.requireNoError(err, "damage object "+key)
}

func (o *objectStore) setFaults(faults objectStoreFaults) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.faults = faults
}

func (o *objectStore) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	o.mutex.Lock()
	delay := drawDuration(o.random, 40*time.Millisecond+o.faults.maxDelay)
	isFailed, takesEffect := o.random.Float64() < o.faults.errorRate, o.random.IntN(2) == 0
	if request.Method == http.MethodPut && slices.ContainsFunc(o.faults.refusedKeyParts, func(part string) bool { return strings.Contains(request.URL.Path, part) }) {
		isFailed, takesEffect = true, false
	}
	o.mutex.Unlock()
	time.Sleep(delay)
	if !isFailed {
		o.handler.ServeHTTP(response, request)
		return
	}
	if takesEffect {
		o.handler.ServeHTTP(httptest.NewRecorder(), request)
	}
	response.WriteHeader(http.StatusServiceUnavailable)
}
