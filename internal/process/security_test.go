package process

import (
	"crypto/tls"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/process/processtest"
)

type manualClock struct {
	clock.Clock
	now time.Duration
}

func (c *manualClock) Now() time.Duration { return c.now }

func TestCertificateIsReloaded(t *testing.T) {
	directory, source := t.TempDir(), &manualClock{}
	certificateFile, keyFile := filepath.Join(directory, "certificate.pem"), filepath.Join(directory, "key.pem")
	first := processtest.WriteCertificate(t, certificateFile, keyFile)
	var security Security
	require.NoError(t, security.LoadCertificate(certificateFile, keyFile, source, slog.New(slog.DiscardHandler)))
	getServedCertificate := func() []byte {
		source.now += reloadInterval
		certificate, err := security.TLSConfig.GetCertificate(nil)
		require.NoError(t, err)
		return certificate.Certificate[0]
	}
	require.Equal(t, first.Raw, getServedCertificate())

	require.NoError(t, os.WriteFile(keyFile, []byte("half-written"), 0o600))
	require.Equal(t, first.Raw, getServedCertificate())

	second := processtest.WriteCertificate(t, certificateFile, keyFile)
	require.Equal(t, second.Raw, getServedCertificate())
}

func TestAdminTokensAreReloaded(t *testing.T) {
	const oldToken, newToken = "old-token-0123456789abcdef", "new-token-0123456789abcdef"
	path, source, logger := filepath.Join(t.TempDir(), "tokens"), &manualClock{}, slog.New(slog.DiscardHandler)
	var security Security
	require.Equal(t, []string{"generated"}, security.ListAdminTokens("generated"))
	require.NoError(t, os.WriteFile(path, []byte("short\n"), 0o600))
	require.ErrorContains(t, security.LoadAdminTokens(path, source, logger), "expected at least 24")
	require.NoError(t, os.WriteFile(path, []byte(oldToken), 0o600))
	require.NoError(t, security.LoadAdminTokens(path, source, logger))

	for _, step := range []struct {
		content  string
		expected []string
	}{
		{oldToken + "\r\n" + newToken + "\r\n", []string{oldToken, newToken}},
		{"", []string{oldToken, newToken}},
		{newToken + "\n", []string{newToken}},
	} {
		require.NoError(t, os.WriteFile(path, []byte(step.content), 0o600))
		source.now += reloadInterval
		require.Equal(t, step.expected, security.ListAdminTokens("generated"))
	}
}

func TestOnlyLoopbackAllowsPlaintextByDefault(t *testing.T) {
	for _, address := range []string{"127.0.0.1:5432", "[::1]:5432"} {
		require.NoError(t, Security{}.CheckAddress("--sql-listen", address))
	}
	for _, address := range []string{":5432", "0.0.0.0:5432", "[::]:5432"} {
		require.ErrorContains(t, Security{}.CheckAddress("--sql-listen", address), "--tls-cert-file")
		require.NoError(t, Security{AllowsPlaintext: true}.CheckAddress("--sql-listen", address))
		require.NoError(t, Security{TLSConfig: &tls.Config{}}.CheckAddress("--sql-listen", address))
	}
	require.ErrorContains(t, Security{}.CheckAddress("--sql-listen", "5432"), "--sql-listen")
}
