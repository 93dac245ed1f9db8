package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// An Ext4 is the kernel's own ext4 on a loop device.
type Ext4 struct{ file, dir, options string }

// LeastPromising are the options with which ext4 keeps least.
const LeastPromising = "data=writeback,noauto_da_alloc,commit=600"

func runTool(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, args, err, out)
	}
	return nil
}

// NewExt4 mounts a new file system at dir, with its image beside it.
func NewExt4(dir string, size int64, options string) (*Ext4, error) {
	d := &Ext4{file: dir + ".img", dir: dir, options: options}
	err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(d.file, nil, 0o600), os.Truncate(d.file, size))
	if err == nil {
		err = runTool("mkfs.ext4", "-q", "-F", "-m", "0", "-b", "4096", "-J", "size=8", "-E", "lazy_itable_init=1,lazy_journal_init=1", d.file)
	}
	if err == nil {
		err = d.mount()
	}
	return d, err
}

// Close unmounts the file system. Call it even if NewExt4 failed.
func (d *Ext4) Close() error { return unix.Unmount(d.dir, unix.MNT_DETACH) }

// Root is where the file system is mounted.
func (d *Ext4) Root() string { return d.dir }

// mount has the loop device go away with the mount.
func (d *Ext4) mount() error {
	return runTool("mount", "-o", "loop,noinit_itable,"+d.options, d.file, d.dir)
}

// BlackOut loses what was not synced, or with torn only some of it. Every later call on the disk fails.
func (d *Ext4) BlackOut(torn bool) error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH
	if torn {
		d.writeSomePages()
	}
	f, err := os.Open(d.dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return unix.IoctlSetPointerInt(int(f.Fd()), shutdown, noLogFlush)
}

// writeSomePages does what the kernel may do at any time: it writes some dirty pages, and perhaps commits the journal.
func (d *Ext4) writeSomePages() {
	const page = 4096
	_ = filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil
		}
		f, err := os.Open(path)
		if err != nil {
			return nil
		}
		defer f.Close()
		if info, err := f.Stat(); err == nil && time.Since(info.ModTime()) < 30*time.Second {
			for at := int64(0); at < info.Size(); at += page {
				if rand.N(2) == 0 {
					_ = unix.SyncFileRange(int(f.Fd()), at, page, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
				}
			}
		}
		return nil
	})
	if f, err := os.Create(filepath.Join(d.dir, "commit")); err == nil && rand.N(2) == 0 {
		_ = errors.Join(f.Sync(), f.Close())
	} else if err == nil {
		_ = f.Close()
	}
}

// PowerUp shows what is left. With no BlackOut before it, it is an orderly reboot. No process may be using the disk.
func (d *Ext4) PowerUp() error {
	if err := UnmountWhenIdle(d.dir); err != nil {
		return err
	}
	return d.mount()
}

// UnmountWhenIdle waits out a child that is just starting, and still shares a descriptor.
func UnmountWhenIdle(dir string) (err error) {
	for range 500 {
		if err = unix.Unmount(dir, 0); err != unix.EBUSY {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	return os.NewSyscallError("umount "+dir, err)
}

// A Thin is ext4, with its default options, on a volume that takes its space from a pool as it is written,
// as a virtual machine's disk often does. When the pool is full, it is the sync that fails, and not the write.
type Thin struct {
	*Ext4
	pool string
}

// NewThin mounts a new file system at dir, with a pool of 128 MB beside it.
func NewThin(dir string, size int64) (*Thin, error) {
	v := &Thin{pool: dir + ".pool"}
	v.Ext4 = &Ext4{file: filepath.Join(v.pool, "volume"), dir: dir, options: "defaults"}
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.MkdirAll(v.pool, 0o700), unix.Mount("pool", v.pool, "tmpfs", 0, "size=128m")); err != nil {
		return v, err
	}
	// The journal and the tables come first and have their space already, so the file system itself stays sound.
	return v, errors.Join(os.WriteFile(v.file, nil, 0o600), os.Truncate(v.file, size),
		runTool("mkfs.ext4", "-q", "-F", "-b", "4096", "-N", "2048", "-J", "size=4", "-E", "packed_meta_blocks=1", v.file),
		runTool("fallocate", "-l", "8M", v.file), v.mount())
}

// FillPool leaves so many bytes.
func (v *Thin) FillPool(leave int64) error {
	if err := runTool("fstrim", v.dir); err != nil {
		return err
	}
	filler := filepath.Join(v.pool, "filler")
	if err := os.WriteFile(filler, make([]byte, 128<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		return errors.Join(err, errors.New("the pool did not fill"))
	}
	info, err := os.Stat(filler)
	if err != nil {
		return err
	}
	return os.Truncate(filler, info.Size()-leave)
}

// EmptyPool undoes FillPool.
func (v *Thin) EmptyPool() error { return os.Remove(filepath.Join(v.pool, "filler")) }

// Close unmounts the file system and its pool. Call it even if NewThin failed.
func (v *Thin) Close() error {
	return errors.Join(v.Ext4.Close(), unix.Unmount(v.pool, unix.MNT_DETACH))
}
