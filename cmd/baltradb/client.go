package main

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/devcluster"
)

// outputFlags choose between a table and JSON.
type outputFlags struct {
	JSON bool `name:"json" help:"Print JSON in place of a table."`
}

// printResult prints document with --json, and otherwise rows in aligned columns.
func (f outputFlags) printResult(document any, rows [][]any) error {
	if f.JSON {
		encoder := json.NewEncoder(os.Stdout)
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(document)
	}
	return printTable(rows)
}

func printTable(rows [][]any) error {
	writer := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintf(writer, strings.Repeat("%v\t", len(row)-1)+"%v\n", row...)
	}
	return writer.Flush()
}

// adminFlags say how to reach the admin API.
type adminFlags struct {
	AdminURL   []string `group:"Cluster" name:"admin-url" placeholder:"URL" help:"Admin URLs of query nodes. Default: those of the dev cluster in --data-dir."`
	AdminToken string   `group:"Cluster" placeholder:"TOKEN" help:"Token that \"baltradb init\" printed. Prefer the environment variable, which other users cannot see."`
	TLSCAFile  string   `group:"Cluster" name:"tls-ca-file" type:"existingfile" placeholder:"FILE" help:"PEM certificates to trust. Default: the system's."`
	DataDir    string   `group:"Cluster" default:"${data_directory}" help:"Directory of a running dev cluster."`
}

// loadManifest returns the dev cluster's manifest, or with --admin-url one that holds only the flags' values.
func (f adminFlags) loadManifest() (devcluster.Manifest, error) {
	if len(f.AdminURL) > 0 {
		if f.AdminToken == "" {
			return devcluster.Manifest{}, errors.New("--admin-url needs BALTRADB_ADMIN_TOKEN or --admin-token")
		}
		for _, adminURL := range f.AdminURL {
			if !strings.HasPrefix(adminURL, "http://") && !strings.HasPrefix(adminURL, "https://") {
				return devcluster.Manifest{}, fmt.Errorf("--admin-url %q does not start with http:// or https://", adminURL)
			}
		}
		return devcluster.Manifest{AdminURLs: f.AdminURL, AdminToken: f.AdminToken}, nil
	}
	manifest, err := devcluster.ReadManifest(f.DataDir)
	if err != nil {
		return manifest, fmt.Errorf("found no cluster: %w\nRun \"baltradb dev\", or pass --data-dir or --admin-url", err)
	}
	return manifest, nil
}

// loadTLSConfig returns nil without --tls-ca-file.
func (f adminFlags) loadTLSConfig() (*tls.Config, error) {
	if f.TLSCAFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(f.TLSCAFile)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	if !config.RootCAs.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("--tls-ca-file %s holds no PEM certificate", f.TLSCAFile)
	}
	return config, nil
}

// ProvideClient makes the client an argument of the Run method of every command that embeds the flags.
func (f adminFlags) ProvideClient() (*adminapi.Client, error) {
	manifest, err := f.loadManifest()
	if err != nil {
		return nil, err
	}
	tlsConfig, err := f.loadTLSConfig()
	return adminapi.NewClient(manifest.AdminURLs, manifest.AdminToken, tlsConfig), err
}

// clientFlags are the flags of a command that calls the admin API and prints the result.
type clientFlags struct {
	outputFlags
	adminFlags
}
