package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// ManifestName is the file in a local cluster's folder that says how to reach it.
const ManifestName = "cluster.json"

// Manifest is the content of cluster.json.
type Manifest struct {
	Token string `json:"token"`
	// CA is the file that the nodes' certificates are checked against, if their SQL and HTTP ports use TLS.
	CA    string `json:"ca,omitempty"`
	Nodes []Node `json:"nodes"`
}

// Node is one process of a local cluster.
type Node struct {
	ID  int    `json:"id"`
	PID int    `json:"pid"`
	Dir string `json:"dir"`
	// Argv restarts the node, or starts a new one in its place if Dir was emptied.
	Argv    []string `json:"argv"`
	SQLURL  string   `json:"sql_url"`
	HTTPURL string   `json:"http_url"`
	// Log is the file that receives the output of the processes that Cluster starts.
	Log string `json:"log"`
}

// ReadManifest reads the manifest of the local cluster in dir.
func ReadManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, ManifestName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s does not exist; start a cluster with `shoal local --dir %s` and wait for its \"ready\" line", path, dir)
	}
	if err != nil {
		return nil, err
	}
	manifest := new(Manifest)
	if err := json.Unmarshal(text, manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	return manifest, nil
}

// write replaces the manifest in one step, so that a reader never sees half of it.
func (m *Manifest) write(dir string) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dir, ManifestName)
	if err := os.WriteFile(path+".new", append(text, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// PeerAccess returns the keys folder of the local cluster in dir, and the peer address of one of its nodes.
func PeerAccess(dir string, id int) (keysDir, address string, err error) {
	manifest, err := ReadManifest(dir)
	if err != nil {
		return "", "", err
	}
	for _, node := range manifest.Nodes {
		if keys, peer := slices.Index(node.Argv, "--keys"), slices.Index(node.Argv, "--peer"); node.ID == id && min(keys, peer) >= 0 && max(keys, peer) < len(node.Argv)-1 {
			return node.Argv[keys+1], node.Argv[peer+1], nil
		}
	}
	return "", "", fmt.Errorf("%s lists no node %d", filepath.Join(dir, ManifestName), id)
}
