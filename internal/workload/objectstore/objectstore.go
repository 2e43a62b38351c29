// Package objectstore is an S3 server with the latency of a cloud's object store, for measurements.
package objectstore

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
)

const (
	// A request that stores nothing takes readDelayShare of the delay of a PUT.
	readDelayShare = 25.0 / 60
	// uploadBytesPerSecond is the rate of one request.
	uploadBytesPerSecond   = 80e6
	maxIdleConnectionCount = 1024
)

// Serve answers the S3 requests of listener until ctx ends, a PUT after putDelay. It forwards them to upstream. If that is nil, it
// keeps the objects in memory, creates buckets on demand, and accepts any credentials.
func Serve(ctx context.Context, listener net.Listener, putDelay time.Duration, upstream *url.URL) error {
	handler := gofakes3.New(s3mem.New(), gofakes3.WithAutoBucket(true), gofakes3.WithoutVersioning()).Server()
	if upstream != nil {
		// The proxy keeps the Host header, which the request's signature covers.
		proxy := httputil.NewSingleHostReverseProxy(upstream)
		proxy.Transport = &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionCount, DisableCompression: true}
		handler = proxy
	}
	server := &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(computeDelay(request, putDelay))
		handler.ServeHTTP(response, request)
	})}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func computeDelay(request *http.Request, putDelay time.Duration) time.Duration {
	if request.Method != http.MethodPut && request.Method != http.MethodPost {
		return time.Duration(readDelayShare * float64(putDelay))
	}
	return putDelay + time.Duration(float64(max(0, request.ContentLength))/uploadBytesPerSecond*float64(time.Second))
}
