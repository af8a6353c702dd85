package io.streamlift.server.fault;

import io.streamlift.storage.engine.Volume;
import io.streamlift.storage.file.Folder;
import io.streamlift.storage.file.OpenFile;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Caps the bytes read and the bytes written, by holding up storage's own threads. The page cache spares nothing.
 */
final class SlowVolume implements Volume {
    private final Volume volume;
    private final Throttle reads;
    private final Throttle writes;

    SlowVolume(Volume volume, DoubleSupplier bytesPerSecond) {
        this.volume = volume;
        this.reads = new Throttle(bytesPerSecond);
        this.writes = new Throttle(bytesPerSecond);
    }

    @Override
    public Folder folder() {
        return new SlowFolder(volume.folder(), reads, writes);
    }

    @Override
    public Folder outerFolder() {
        return volume.outerFolder();
    }

    @Override
    public void setAside() {
        volume.setAside();
    }

    @Override
    public int countSetAside() {
        return volume.countSetAside();
    }

    @Override
    public long usedBytes() {
        return volume.usedBytes();
    }

    @Override
    public void measureFree() {
        volume.measureFree();
    }

    @Override
    public long sizeBytes() {
        return volume.sizeBytes();
    }

    @Override
    public long freeBytes() {
        return volume.freeBytes();
    }

    private record SlowFolder(Folder folder, Throttle reads, Throttle writes) implements Folder {
        @Override
        public List<String> list() {
            return folder.list();
        }

        @Override
        public OpenFile create(String name) {
            return new SlowFile(folder.create(name), reads, writes);
        }

        @Override
        public OpenFile open(String name) {
            return new SlowFile(folder.open(name), reads, writes);
        }

        @Override
        public OpenFile openToRead(String name) {
            return new SlowFile(folder.openToRead(name), reads, writes);
        }

        @Override
        public void rename(String from, String to) {
            folder.rename(from, to);
        }

        @Override
        public void delete(String name) {
            folder.delete(name);
        }
    }

    private record SlowFile(OpenFile file, Throttle reads, Throttle writes) implements OpenFile {
        @Override
        public long size() {
            return file.size();
        }

        @Override
        public void read(long offset, byte[] into, int length) {
            reads.pass(length);
            file.read(offset, into, length);
        }

        @Override
        public boolean readIfCached(long offset, byte[] into, int length) {
            return !reads.isOn() && file.readIfCached(offset, into, length);
        }

        @Override
        public void prefetch(long offset, int length) {
            file.prefetch(offset, length);
        }

        @Override
        public void write(long offset, byte[] bytes, int length) {
            writes.pass(length);
            file.write(offset, bytes, length);
        }

        @Override
        public boolean allocate(long size) {
            return file.allocate(size);
        }

        @Override
        public void flush() {
            file.flush();
        }

        @Override
        public void writeBack() {
            file.writeBack();
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
