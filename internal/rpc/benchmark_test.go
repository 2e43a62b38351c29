package rpc

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// serverVariable makes the test binary an echo server. Its value is the cluster secret, or "none".
const serverVariable = "RPC_BENCHMARK_SERVER"

func TestMain(m *testing.M) {
	if secret := os.Getenv(serverVariable); secret != "" {
		if err := runEchoProcess(secret); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func makeBenchmarkEndpoint(secret string) (endpoint *Endpoint, err error) {
	var config Config
	if secret != "none" {
		config.Credentials, err = deriveCredentials([]byte(secret))
	}
	return NewEndpoint(config), err
}

// runEchoProcess prints its address and serves until its input closes.
func runEchoProcess(secret string) error {
	server, err := makeBenchmarkEndpoint(secret)
	if err != nil {
		return err
	}
	server.Handle(MethodKV, func(request Request) { request.Reply(request.Payload) })
	address, err := server.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(address)
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

func getProcessorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCall reports the CPU time of a 100-byte call, summed over a client and a server process.
func BenchmarkCall(b *testing.B) {
	for _, security := range [][2]string{{"plaintext", "none"}, {"tls", "secret"}} {
		for _, inFlightCount := range []int{1, 4, 16, 128} {
			b.Run(fmt.Sprintf("%s/%d", security[0], inFlightCount), func(b *testing.B) { measureCalls(b, security[1], inFlightCount) })
		}
	}
}

func measureCalls(b *testing.B, secret string, inFlightCount int) {
	server := exec.Command(os.Args[0])
	server.Env = append(os.Environ(), serverVariable+"="+secret)
	input, err := server.StdinPipe()
	require.NoError(b, err)
	output, err := server.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, server.Start())
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(b, err)
	client, err := makeBenchmarkEndpoint(secret)
	require.NoError(b, err)
	defer client.Close()
	peer, payload := client.GetPeer(Target{Address: strings.TrimSpace(address)}), make([]byte, 100)

	b.ResetTimer()
	startTime := getProcessorTime(b)
	var callCount atomic.Int64
	var group errgroup.Group
	for range inFlightCount {
		group.Go(func() (err error) {
			for err == nil && callCount.Add(1) <= int64(b.N) {
				_, err = peer.Call(b.Context(), MethodKV, payload)
			}
			return err
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	require.NoError(b, input.Close())
	require.NoError(b, server.Wait())
	total := getProcessorTime(b) - startTime + server.ProcessState.UserTime() + server.ProcessState.SystemTime()
	b.ReportMetric(float64(total)/float64(b.N), "cpu-ns/op")
}
