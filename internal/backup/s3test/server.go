// Package s3test runs an S3 server for tests. It needs minio in PATH.
package s3test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // Registers s3:// URLs.
)

// Server is a MinIO server on loopback with one bucket.
type Server struct {
	directory, address, BucketURL string
	process                       *exec.Cmd
}

// StartServer listens on address until the test ends, and sets the credentials in the environment.
func StartServer(t *testing.T, address string) *Server {
	server := &Server{directory: t.TempDir(), address: address}
	server.BucketURL = "s3://backup?region=us-east-1&use_path_style=true&prefix=baltradb/&endpoint=http://" + server.address
	for name, value := range map[string]string{
		"MINIO_ROOT_USER": "test-user", "MINIO_ROOT_PASSWORD": "test-password", "MINIO_BROWSER": "off", "MINIO_UPDATE": "off",
		"AWS_ACCESS_KEY_ID": "test-user", "AWS_SECRET_ACCESS_KEY": "test-password", "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(server.directory, "data", "backup"), 0o700))
	t.Cleanup(server.KillProcess)
	server.StartProcess(t)
	return server
}

// StartProcess ends an outage.
func (s *Server) StartProcess(t *testing.T) {
	process := exec.Command("minio", "server", "--quiet", "--address", s.address, "--certs-dir", filepath.Join(s.directory, "certs"), filepath.Join(s.directory, "data"))
	require.NoError(t, process.Start())
	s.process = process
	bucket, err := blob.OpenBucket(t.Context(), s.BucketURL)
	require.NoError(t, err)
	defer bucket.Close()
	require.Eventually(t, func() bool {
		isAccessible, _ := bucket.IsAccessible(t.Context())
		return isAccessible
	}, time.Minute, 20*time.Millisecond, "MinIO serves its bucket")
}

// KillProcess starts an outage.
func (s *Server) KillProcess() {
	if s.process != nil {
		_ = s.process.Process.Kill()
		_ = s.process.Wait()
		s.process = nil
	}
}
