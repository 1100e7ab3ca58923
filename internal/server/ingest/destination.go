package ingest

import "time"

// Destination is what a sender needs to know of a cluster before it takes on data that nobody else keeps.
type Destination struct {
	Cluster string `json:"cluster"`
	// MaxFuture is how far ahead of the cluster's time a reading may be.
	MaxFuture time.Duration `json:"max_future_ns"`
	// TakesNumbers says that the table which was asked about exists, and takes numeric readings.
	TakesNumbers bool `json:"takes_numbers"`
	// KeepsBriefly says that the messages which are kept whole expire too soon for that to stand in for their sender's copy.
	KeepsBriefly bool `json:"keeps_briefly"`
}
