package process

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/baltra/baltradb/internal/rawio"
)

// ShutdownTimeout is how long a node waits for running requests when it stops.
const ShutdownTimeout = 10 * time.Second

// unauthenticatedTimeout bounds the transfer of a request and of its response, unless a handler that has authenticated it sets other deadlines.
const unauthenticatedTimeout = 30 * time.Second

// CheckAddress fails if address, the value of the named flag, is invalid or needs a certificate that s lacks.
func (s Security) CheckAddress(flag, address string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	if s.TLSConfig == nil && !s.AllowsPlaintext && !resolved.IP.IsLoopback() {
		return fmt.Errorf("%s %s is not a loopback address, so it needs --tls-cert-file and --tls-key-file "+
			"(or --allow-plaintext behind a proxy that terminates TLS)", flag, address)
	}
	return nil
}

// ServeHTTP serves handler on listener, with TLS if s has a certificate, as RunHTTPServer does.
func (s Security) ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return RunHTTPServer(ctx, s.NewHTTPServer(handler, logger), listener)
}

// NewHTTPServer returns a server for RunHTTPServer.
func (s Security) NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler:           handler,
		TLSConfig:         s.TLSConfig,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       unauthenticatedTimeout,
		WriteTimeout:      unauthenticatedTimeout,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

// RunHTTPServer serves HTTP/1 on listener until ctx ends. It then waits up to ShutdownTimeout for running requests.
func RunHTTPServer(ctx context.Context, server *http.Server, listener net.Listener) error {
	listener = (rawio.Listener{Listener: listener})
	if server.TLSConfig != nil {
		listener = tls.NewListener(listener, server.TLSConfig)
	}
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownContext); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

// ReplaceWildcardHost returns address with replacement as its host if that is a wildcard, such as 0.0.0.0.
func ReplaceWildcardHost(address, replacement string) string {
	host, port, err := net.SplitHostPort(address)
	if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
		return net.JoinHostPort(replacement, port)
	}
	return address
}
