package com.saltmarsh.socket;

import java.util.function.ObjLongConsumer;

/** Passes the first byte and the arrival time of each input to {@code consumer}, and ignores other events. */
record InputListener(ObjLongConsumer<Integer> consumer) implements SocketListener {
    @Override
    public void onInput(byte[] bytes, int offset, int length, long arrivalNanos) {
        consumer.accept((int) bytes[offset], arrivalNanos);
    }

    @Override
    public void onInputEnd() {}

    @Override
    public void onWritable() {}

    @Override
    public void onClose() {}

    @Override
    public boolean isOutputDue() {
        return false;
    }
}
