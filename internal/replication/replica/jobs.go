package replica

import (
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// dataJob is work on one replica's data that runs apart from the steps: applying writes,
// forgetting stamps or starting a save. A replica has one at most. Until it is finished, steps
// use nothing of the data but its History, and the replica's state describes the data as it was before.
type dataJob struct {
	// run does the work once, however many call it. Every call returns when it is done.
	run func()
	// finish runs in a step. It starts no other job, and applies nothing.
	finish func()
	// then holds the steps that wait for the job. They run even if the Host has stopped.
	then []func()
	// catchesUp says that it applies writes to a replica that is far behind.
	catchesUp bool
}

func (r *replica) startJob(work, finish func()) {
	h := r.host
	job := &dataJob{run: sync.OnceFunc(work), finish: finish}
	r.job = job
	h.jobs++
	h.scheduler.Compute(func() {
		job.run()
		h.runAlways(func() {
			h.jobs--
			if r.job == job {
				r.finishJob()
			}
			if job.catchesUp {
				h.passTurn()
			}
			for _, step := range job.then {
				r.betweenJobs(step)
			}
			h.shutdown.check()
		})
	})
}

// betweenJobs runs a step that needs the replica's data, at once or as soon as its job has ended.
func (r *replica) betweenJobs(step func()) {
	if r.job == nil {
		step()
	} else {
		r.job.then = append(r.job.then, step)
	}
}

// finishJob gives the replica's data back to the steps. If the job is not done, it runs it here or
// waits for it, which holds up every range. So only rare events call it early.
func (r *replica) finishJob() {
	job := r.job
	if job == nil {
		return
	}
	job.run()
	r.job = nil
	job.finish()
	r.confirmApplied()
	r.markDirty()
}

// startNextJob gives an idle replica its next work. Saving and forgetting go first, so that a
// range whose writes never pause still gets both.
func (r *replica) startNextJob() {
	switch {
	case r.job != nil || r.host.stopped:
	case r.saveDue:
		r.host.checkpoints.save(r)
	case r.forgetDue:
		r.forgetDue = false
		data, oldest := r.data, r.state.oldest
		r.startJob(func() { data.Forget(oldest) }, func() {})
	case r.isFarBehind() && r.host.catchingUp() >= r.host.maxCatchingUp():
		r.awaitsTurn = true
	default:
		r.applyCommitted()
		r.confirmApplied()
	}
}

// farBehind is the number of committed entries from which a replica's jobs take turns with those of others that are. A node
// that returns would otherwise give all its cores to them, and finish none soon.
const farBehind = 32

func (r *replica) isFarBehind() bool {
	return r.leading == nil && r.log.commit > r.state.index+farBehind && r.host.identity.verified
}

func (h *Host) maxCatchingUp() int { return max(2, h.config.Cores/4) }

func (h *Host) catchingUp() (jobs int) {
	for _, r := range h.ordered {
		if r.job != nil && r.job.catchesUp {
			jobs++
		}
	}
	return jobs
}

// passTurn follows a job that caught up. Its own replica goes on first, if it is still behind.
func (h *Host) passTurn() {
	for _, r := range h.ordered {
		if r.awaitsTurn {
			r.awaitsTurn = false
			r.markDirty()
		}
	}
}

// confirmApplied tells Raft at once how far the log is applied. The log may be trimmed up to there, and
// Raft reads all later entries before it campaigns.
func (r *replica) confirmApplied() {
	if r.raft == nil || r.state.index <= r.raft.BasicStatus().Applied {
		return
	}
	// A local message cannot fail.
	_ = r.raft.Step(&raftpb.Message{
		Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(uint64(r.self)),
		Entries: []*raftpb.Entry{{Index: new(r.state.index)}},
	})
}
