// Package s3test gives a test a real S3 server on loopback, behind a proxy that fails, stalls and cuts requests.
package s3test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"shoal/internal/system/loopback"
)

const (
	// Address is that of the server's one bucket.
	Address = "s3://" + bucket

	bucket, accessKey, secretKey = "test-bucket", "test-key", "test-secret"
)

// Server is SeaweedFS. It stops with its test.
type Server struct {
	*Proxy
	// Variables lead a client to it, and nowhere else.
	Variables map[string]string
}

// Env is an objects.Env.
func (s *Server) Env(name string) string { return s.Variables[name] }

// Start skips the test if weed is not installed, except in CI.
func Start(t testing.TB) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil && os.Getenv("CI") == "" {
		t.Skip("SeaweedFS is not installed; see .ci/install-s3")
	}
	host, dir := loopback.Host(t), t.TempDir()
	users := fmt.Sprintf(`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, accessKey, secretKey)
	if err := os.WriteFile(filepath.Join(dir, "users.json"), []byte(users), 0o600); err != nil {
		t.Fatal(err)
	}
	args := strings.Fields(`server -dir=. -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 -volume.max=100 -volume.minFreeSpace=0
		-s3 -s3.config=users.json -s3.iam=false -s3.port.iceberg=0 -s3.localSocket=s3.sock -filer.localSocket=filer.sock -ip=` + host + " -ip.bind=" + host)
	var endpoint string
	for _, part := range []string{"master", "volume", "filer", "s3"} {
		port, grpc := reservePort(t), reservePort(t)
		args, endpoint = append(args, fmt.Sprintf("-%s.port=%d", part, port), fmt.Sprintf("-%s.port.grpc=%d", part, grpc)), fmt.Sprint(host, ":", port)
		t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%d.sock", part, grpc)) }) // It may not have made one.
	}
	var log bytes.Buffer
	weed := exec.Command("weed", args...)
	weed.Dir, weed.Stdout, weed.Stderr, weed.Env = dir, &log, &log, []string{"HOME=" + dir, "TMPDIR=" + dir}
	if err := weed.Start(); err != nil {
		t.Fatal(err)
	}
	stop := func() { _, _ = weed.Process.Kill(), weed.Wait() } // It may have ended already.
	t.Cleanup(stop)
	if err := makeBucket(t.Context(), endpoint); err != nil {
		stop()
		t.Fatalf("%v\n%s", err, &log)
	}
	proxy := newProxy(endpoint)
	front := httptest.NewServer(proxy)
	t.Cleanup(func() {
		close(proxy.stopped)
		front.Close()
	})
	return &Server{proxy, map[string]string{
		"AWS_ENDPOINT_URL": front.URL, "AWS_ENDPOINT_URL_S3": front.URL, "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": accessKey, "AWS_SECRET_ACCESS_KEY": secretKey, "AWS_SESSION_TOKEN": "",
	}}
}

// reservePort holds a number on 127.0.0.1, for a server to use on an address of its own. No two may share one, as they name files by it.
func reservePort(t testing.TB) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() }) // Nothing has used it.
	return listener.Addr().(*net.TCPAddr).Port
}

// makeBucket returns once the server takes objects.
func makeBucket(ctx context.Context, endpoint string) error {
	client, err := minio.New(endpoint, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), Region: "us-east-1", MaxRetries: 1})
	if err != nil {
		return err
	}
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(50 * time.Millisecond) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // The next call tells.
		if _, err = client.PutObject(ctx, bucket, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{}); err == nil {
			return client.RemoveObject(ctx, bucket, "probe", minio.RemoveObjectOptions{})
		}
	}
	return err
}
