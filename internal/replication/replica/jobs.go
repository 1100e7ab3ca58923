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
}

func (h *Host) startJob(r *replica, work, finish func()) {
	job := &dataJob{run: sync.OnceFunc(work), finish: finish}
	r.job = job
	h.jobs++
	h.scheduler.Compute(func() {
		job.run()
		h.postAlways(func() {
			h.jobs--
			if r.job == job {
				h.finishJob(r)
			}
			for _, step := range job.then {
				h.betweenJobs(r, step)
			}
			h.shutdown.check()
		})
	})
}

// betweenJobs runs a step that needs the replica's data, at once or as soon as its job has ended.
func (h *Host) betweenJobs(r *replica, step func()) {
	if r == nil || r.job == nil {
		step()
	} else {
		r.job.then = append(r.job.then, step)
	}
}

// finishJob gives the replica's data back to the steps. If the job is not done, it runs it here or
// waits for it, which holds up every range. So only rare events call it early.
func (h *Host) finishJob(r *replica) {
	job := r.job
	if job == nil {
		return
	}
	job.run()
	r.job = nil
	job.finish()
	r.confirmApplied()
	h.markDirty(r)
}

// startNextJob gives an idle replica its next work. Saving and forgetting go first, so that a
// range whose writes never pause still gets both.
func (h *Host) startNextJob(r *replica) {
	switch {
	case r.job != nil || h.stopped:
	case r.saveDue:
		h.checkpoints.save(r)
	case r.forgetDue:
		r.forgetDue = false
		data, oldest := r.data, r.state.oldest
		h.startJob(r, func() { data.Forget(oldest) }, func() {})
	default:
		h.applyCommitted(r)
		r.confirmApplied()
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
