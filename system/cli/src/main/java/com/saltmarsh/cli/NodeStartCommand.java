package com.saltmarsh.cli;

import java.io.IOException;
import java.util.concurrent.Callable;

/** A command that runs a node. */
interface NodeStartCommand extends Callable<Integer> {
    /** Throws if the node would refuse its options. It opens neither a port nor the data directory. */
    void validateOptions() throws IOException;
}
