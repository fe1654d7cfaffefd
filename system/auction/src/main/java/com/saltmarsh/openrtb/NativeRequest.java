package com.saltmarsh.openrtb;

import java.util.ArrayList;
import java.util.List;

/** The {@code native} object of an impression, with its OpenRTB Native 1.2 request. Only the parser writes it. Reused. */
public final class NativeRequest extends Impression.Media {
    public static final int MAX_ASSET_COUNT = 64;
    static final int NO_SOURCE = -1;

    /** {@code OTHER} is a video, or an asset that cannot be read. No creative answers it. */
    enum Kind {
        TITLE,
        IMAGE,
        DATA,
        OTHER
    }

    /** One requested asset. A number that the request omits is 0, and restricts nothing. */
    static final class Asset {
        final List<String> mimeTypes = new ArrayList<>();
        Kind kind = Kind.OTHER;
        int id;
        boolean isRequired;
        int type;
        int maxLength;
        int width;
        int height;
        int minWidth;
        int minHeight;

        void clear() {
            mimeTypes.clear();
            kind = Kind.OTHER;
            isRequired = false;
            id = type = maxLength = width = height = minWidth = minHeight = 0;
        }

        /** Returns the index of the first image or data that answers this asset, 0 for the title, or {@link #NO_SOURCE}. */
        int findSource(NativeShape shape) {
            int sourceCount = switch (kind) {
                case TITLE -> shape.titleLength() > 0 ? 1 : 0;
                case IMAGE -> shape.images().size();
                case DATA -> shape.data().size();
                case OTHER -> 0;
            };
            for (int index = 0; index < sourceCount; index++) {
                boolean fits = switch (kind) {
                    case TITLE -> allowsLength(shape.titleLength());
                    case IMAGE -> allowsImage(shape.images().get(index));
                    default ->
                        shape.data().get(index).type() == type
                                && allowsLength(shape.data().get(index).length());
                };
                if (fits) {
                    return index;
                }
            }
            return NO_SOURCE;
        }

        private boolean allowsLength(int length) {
            return maxLength == 0 || length <= maxLength;
        }

        private boolean allowsImage(NativeShape.Image image) {
            return (type == 0 || type == image.type())
                    && allowsSize(image.width(), width, minWidth)
                    && allowsSize(image.height(), height, minHeight)
                    && (mimeTypes.isEmpty() || (!image.mimeType().isEmpty() && mimeTypes.contains(image.mimeType())));
        }

        /** A size is exact unless the request also gives a minimum. */
        private static boolean allowsSize(int pixels, int exactPixels, int minPixels) {
            return minPixels > 0 ? pixels >= minPixels : exactPixels == 0 || pixels == exactPixels;
        }
    }

    /** Empty if the request is absent or unreadable. */
    final ReusableList<Asset> assets = new ReusableList<>(Asset::new);

    /** Whether the request has the root {@code native} of version 1.0, which its response then has too. */
    boolean isWrapped;

    public int getAssetCount() {
        return assets.size();
    }

    /** Returns whether {@code shape} answers every required asset, and at least one. */
    public boolean isAnsweredBy(NativeShape shape) {
        boolean answersAny = false;
        for (int index = 0; index < assets.size(); index++) {
            boolean isAnswered = assets.get(index).findSource(shape) != NO_SOURCE;
            if (!isAnswered && assets.get(index).isRequired) {
                return false;
            }
            answersAny |= isAnswered;
        }
        return answersAny;
    }

    @Override
    void clear() {
        super.clear();
        assets.clear();
        isWrapped = false;
    }
}
