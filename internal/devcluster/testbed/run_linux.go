package testbed

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/baltra/baltradb/internal/devcluster"
)

const manifestPollInterval, objectStorePort = 100 * time.Millisecond, basePort - 1

// Run starts the cluster, runs the command, and stops the cluster. It changes routes only in a network namespace that has
// no active interface, so it first repeats the process's own command line in a new one.
func Run(ctx context.Context, options Options) error {
	executable, err := os.Executable()
	if err = cmp.Or(err, options.validate()); err != nil {
		return err
	}
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(interfaces, func(device net.Interface) bool { return device.Flags&net.FlagUp != 0 }) {
		command := makeCommand(ctx, executable, os.Args[1:]...)
		command.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
		return command.Run()
	}
	options.Binary = cmp.Or(options.Binary, executable)
	dataDirectory := options.KeepDir
	if dataDirectory == "" {
		if dataDirectory, err = os.MkdirTemp("", "baltradb-testbed-"); err != nil {
			return err
		}
		defer os.RemoveAll(dataDirectory)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	filter := newLinkFilter(options.StorageNodes)
	if err := startNetwork(options, filter, cancel); err != nil {
		return err
	}
	if options.StoreDelay > 0 {
		if err := startObjectStore(ctx, executable, options.StoreDelay, cancel); err != nil {
			return err
		}
	}
	stopCluster, err := startCluster(ctx, options, dataDirectory)
	if err != nil {
		return err
	}
	defer stopCluster()
	peersByNode := options.chooseBrokenLinks()
	for _, name := range slices.Sorted(maps.Keys(peersByNode)) {
		fmt.Fprintf(os.Stderr, "%s loses %d%% of its packets to and from %s\n", name, options.LossPercent, strings.Join(peersByNode[name], ", "))
	}
	if err := filter.breakLinks(peersByNode); err != nil {
		return err
	}
	err = runCommand(ctx, options.Command, "BALTRADB_DATA_DIR="+dataDirectory, fmt.Sprint("BALTRADB_DELAYED_ADDRESS=127.0.0.1:", devcluster.GetStoragePort(basePort, options.StorageNodes)))
	return cmp.Or(context.Cause(ctx), err)
}

// makeCommand returns a command that gets SIGTERM when ctx is done or this process exits.
func makeCommand(ctx context.Context, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	return command
}

// startObjectStore puts the backup URL and its credentials in the environment, for the nodes and the command. The store has its
// own process, so that its work does not delay packets. The nodes repeat their requests until it listens.
func startObjectStore(ctx context.Context, executable string, putDelay time.Duration, fail func(error)) error {
	address := fmt.Sprint("127.0.0.1:", objectStorePort)
	for name, value := range map[string]string{
		"BALTRADB_BACKUP_URL": "s3://backup?region=us-east-1&use_path_style=true&endpoint=http://" + address,
		"AWS_ACCESS_KEY_ID":   "testbed", "AWS_SECRET_ACCESS_KEY": "testbed", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		if err := os.Setenv(name, value); err != nil {
			return err
		}
	}
	command := makeCommand(ctx, executable, "workload", "object-store", "--listen", address, "--put-delay", putDelay.String())
	go func() { fail(fmt.Errorf("the object store has ended: %w", cmp.Or(command.Run(), context.Canceled))) }()
	return nil
}

// startCluster runs `baltradb dev` until it serves.
func startCluster(ctx context.Context, options Options, dataDirectory string) (stop func(), err error) {
	manifestPath := filepath.Join(dataDirectory, devcluster.ManifestFileName)
	if err := os.RemoveAll(manifestPath); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	command := makeCommand(ctx, options.Binary, append([]string{
		"dev", "--data-dir", dataDirectory, fmt.Sprint("--base-port=", basePort), fmt.Sprint("--storage-nodes=", options.StorageNodes),
		fmt.Sprint("--query-nodes=", options.QueryNodes), fmt.Sprint("--node-cpus=", options.NodeCPUs), "--node-memory", options.NodeMemory,
	}, options.DevFlag...)...)
	command.Stdin, command.Stdout = nil, nil
	exited := make(chan error, 1)
	go func() { exited <- command.Run() }()
	for {
		select {
		case err := <-exited:
			cancel()
			return nil, fmt.Errorf("%s dev ended before it served: %w", options.Binary, cmp.Or(err, context.Canceled))
		case <-time.After(manifestPollInterval):
		}
		if _, err := os.Stat(manifestPath); err == nil {
			return func() { cancel(); <-exited }, nil
		}
	}
}

func runCommand(ctx context.Context, arguments []string, environment ...string) error {
	if arguments[0] == "--" && len(arguments) > 1 {
		arguments = arguments[1:]
	}
	command := makeCommand(ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	startTime, startCPUTime := time.Now(), readOwnCPUTime()
	err := command.Run()
	fmt.Fprintf(os.Stderr, "The network used %.2f cores, which the nodes' CPU time does not include.\n", (readOwnCPUTime()-startCPUTime).Seconds()/time.Since(startTime).Seconds())
	return err
}

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
