package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"shoal/internal/control/recovery"
	"shoal/internal/network/pki"
	"shoal/internal/network/transport"
	"shoal/internal/values/topology"
)

func newRecoverCommand() *cobra.Command {
	var (
		keysDir, address string
		lost             []uint
		order            recovery.Order
	)
	command := &cobra.Command{
		Use:   "recover --keys DIR --peer ADDRESS --lost IDS",
		Short: "Bring back ranges whose majority is gone for good, at the risk of losing writes",
		Long: `Removes nodes that will never return, and restarts each range that they leave without
a majority from its best surviving replica. Acknowledged writes that had not reached
that replica are lost, and a transaction across ranges may be left half applied.
It also gives up history of which no node has a copy, and buckets of roll-ups that an earlier
recovery has lost, so that reads of them are no longer refused.

Start every node that can still be started first. Without --apply this only shows the plan.`,
		Example: `  shoal recover --keys ./keys --peer db1.example:7402 --lost 2,3
  shoal recover --keys ./keys --peer db1.example:7402 --lost 2,3 --apply`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			keys, err := pki.Load(keysDir)
			if err != nil {
				return err
			}
			for _, id := range lost {
				if id > math.MaxUint32 {
					return fmt.Errorf("node %d does not exist", id)
				}
				order.Lost = append(order.Lost, topology.NodeID(id))
			}
			network := transport.New(transport.Config{TLS: keys.PeerTLS(), Logger: slog.Default()})
			defer network.Close()
			plan, err := recovery.Send(command.Context(), network, address, order)
			if err != nil {
				return err
			}
			printPlan(command.OutOrStdout(), plan, order.Apply)
			return judgePlan(plan, order.Apply)
		},
	}
	command.Flags().StringVar(&keysDir, "keys", "", "the cluster's keys folder")
	command.Flags().StringVar(&address, "peer", "", "peer address of any surviving node")
	command.Flags().UintSliceVar(&lost, "lost", nil, "ids of the nodes that are gone for good")
	// --apply brings back ranges that have lost their majority; it has no gain to measure. It is off because that can lose
	// acknowledged writes for good. Turn it on after reading the plan, once the lost nodes are sure never to return.
	// See journal/bugs/recovery-takes-a-full-disk-for-an-empty-one.md.
	command.Flags().BoolVar(&order.Apply, "apply", false, "carry the plan out")
	requireFlags(command, "keys", "peer")
	return command
}

// judgePlan fails unless the plan was shown in full, or has brought everything back.
func judgePlan(plan recovery.Plan, applied bool) error {
	switch {
	case plan.Failure != "" && !applied:
		return fmt.Errorf("this plan may be incomplete, so ask for it again: %s", plan.Failure)
	case plan.Failure != "":
		return fmt.Errorf("only the steps above were made, so run this again: %s", plan.Failure)
	case applied && len(plan.Gone) > 0:
		return errors.New("all that survives has been recovered, but some keys have no replica; " +
			"if the folders are copies, each must have been made at one instant or of a stopped node, and put back into an empty folder")
	}
	return nil
}

func describeSince(micros int64) string {
	if micros == math.MinInt64 || micros == math.MaxInt64 {
		return ""
	}
	return ", from about " + time.UnixMicro(micros).UTC().Format(time.RFC3339) + " on"
}

func printRevival(out io.Writer, survivor recovery.Copy) {
	id, node := survivor.Range.ID, survivor.Node
	switch {
	case id == topology.MetaRange:
		fmt.Fprintln(out, "Any node that joined without the survivors hearing of it is shut out too. Keep such nodes stopped, and empty their folders.")
		fmt.Fprintf(out, "Range %d restarts from node %d. The newest changes to tables, users and settings may be lost: those after log entry %d.\n", id, node, survivor.LastIndex)
	case survivor.Pieces != nil:
		for _, span := range survivor.Pieces {
			fmt.Fprintf(out, "%s restarts as a new range, from a replica on node %d that missed a split. The newest writes to it may be lost: those after log entry %d.\n",
				span, node, survivor.LastIndex)
		}
	case survivor.Current:
		fmt.Fprintf(out, "Range %d restarts from node %d, which has the newest writes to %s.\n", id, node, survivor.Range.Span)
	default:
		fmt.Fprintf(out, "Range %d restarts from node %d. The newest writes to %s may be lost: those after log entry %d.\n", id, node, survivor.Range.Span, survivor.LastIndex)
	}
	if !survivor.Complete {
		fmt.Fprintf(out, "  That replica lacks some older readings%s. Those that no other survivor has are lost.\n", describeSince(survivor.LacksSince))
	}
	if survivor.OutOfDate && !survivor.Remnant {
		fmt.Fprintln(out, "  That replica is an old copy, so it lacks everything since the copy was made.")
	}
}

func printPlan(out io.Writer, plan recovery.Plan, applied bool) {
	if len(plan.Lost) > 0 {
		fmt.Fprintf(out, "Nodes %v are removed, and can never rejoin.\n", plan.Lost)
	}
	if len(plan.Vouched) > 0 {
		fmt.Fprintf(out, "Nodes %v have rebooted, and are vouched for. If one of their machines was rolled back, acknowledged writes to any of their ranges may be lost.\n", plan.Vouched)
	}
	if plan.RestartClock {
		fmt.Fprintln(out, "The clock restarts with new keepers, which loses nothing.")
	}
	if plan.MetaGone {
		fmt.Fprintln(out, "No replica of the meta range survives, so only a backup can bring the cluster back.")
	}
	for _, survivor := range plan.Revive {
		printRevival(out, survivor)
	}
	if slices.ContainsFunc(plan.Revive, func(c recovery.Copy) bool { return c.Range.ID != topology.MetaRange && !c.Current }) {
		fmt.Fprintln(out, "If a restarted range has missed frozen buckets of a roll-up, it freezes them again from its readings.")
	}
	for _, lost := range plan.Unmendable {
		fmt.Fprintf(out, "  Any that range %d has missed of %s from before %s are lost, as its node has freed their readings. Unless an upgrade is yet to be finalized, queries of those are then refused until you run this once more.\n",
			lost.Range, lost.Rollup, time.UnixMicro(lost.Before).UTC().Format(time.RFC3339))
	}
	for _, kept := range plan.Kept {
		advice := "Copy back the rows that it lacks there, and then drop that table."
		if kept.In == "" {
			advice = "Compare it with a backup."
		}
		fmt.Fprintf(out, "The %s. %s\n", kept, advice)
	}
	for _, gap := range plan.Gaps {
		fmt.Fprintf(out, "A recovery may have lost some of %s. They are read as they are from now on.\n", gap)
	}
	for _, lost := range plan.LostHistory {
		fmt.Fprintf(out, "Segment %s has no whole copy, and is given up: %s.\n", lost.ID, lost)
	}
	if len(plan.SetAside) > 0 {
		fmt.Fprintf(out, "Nodes %v keep segments that the restarted ranges do not know in segments/aside, until you delete them.\n", plan.SetAside)
	}
	if len(plan.LeftArchives) > 0 {
		fmt.Fprintf(out, "Nothing more is deleted under %s. Old history is copied from there; delete it yourself once shoal.segments, of any cluster, shows no object there.\n", strings.Join(plan.LeftArchives, " or "))
	}
	if plan.RaiseSequences {
		fmt.Fprintln(out, "Each sequence goes on after the highest value in its column, unless it is further already.")
	}
	if plan.Reindex {
		fmt.Fprintln(out, "A recovery empties all indexes. Run REINDEX DATABASE afterwards: until then, writes that need a unique value or a foreign key checked are refused.")
	}
	for _, span := range plan.Gone {
		fmt.Fprintf(out, "No replica of %s survives. It stays unavailable until a backup is restored into a new cluster.\n", span)
	}
	if !applied && plan.Failure == "" {
		fmt.Fprintln(out, "Nothing has changed. Run this again with --apply to go ahead.")
	}
}
