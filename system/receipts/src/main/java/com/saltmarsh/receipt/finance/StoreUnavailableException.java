package com.saltmarsh.receipt.finance;

import java.io.IOException;

/** Every store that held a part of a log failed while that part was being read. */
public final class StoreUnavailableException extends IOException {
    private static final long serialVersionUID = 1;

    StoreUnavailableException(String message) {
        super(message);
    }
}
