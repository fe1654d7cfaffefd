package com.saltmarsh.protocol;

import com.saltmarsh.protocol.message.Message;
import java.util.ArrayList;
import java.util.List;

/** Keeps what a node sends. */
public final class RecordingConnection implements Connection {
    private final List<Message> messages = new ArrayList<>();

    @Override
    public void send(Message message) {
        messages.add(message);
    }

    @Override
    public void close() {}

    /** Removes and returns the messages of one type. */
    public <T extends Message> List<T> takeMessages(Class<T> type) {
        List<T> taken =
                messages.stream().filter(type::isInstance).map(type::cast).toList();
        messages.removeIf(type::isInstance);
        return taken;
    }
}
