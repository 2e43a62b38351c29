//go:build !linux

package rawio

import "errors"

// SyncWriter exists only on Linux.
type SyncWriter struct{}

// NewSyncWriter returns errors.ErrUnsupported.
func NewSyncWriter() (*SyncWriter, error) { return nil, errors.ErrUnsupported }

// Start returns errors.ErrUnsupported.
func (*SyncWriter) Start(uintptr, []byte, int64, func(error)) error { return errors.ErrUnsupported }

// Close does nothing.
func (*SyncWriter) Close() error { return nil }
